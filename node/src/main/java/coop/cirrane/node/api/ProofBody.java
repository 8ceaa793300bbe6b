package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.json.Json;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;

/**
 * The JSON of a proof whose transitions exceed a page. It holds the rest of the proof with a
 * placeholder for each long list, and encodes the transitions one chunk at a time.
 */
final class ProofBody implements ApiResponse.ChunkSource {
  /** A chunk ends with the transition that takes it past this size. */
  private static final int CHUNK_BYTES = 128 << 10;

  /** Covers a chunk whose last transition replaces all of 2,048 nodes. */
  private static final int RESERVED_CHUNK_BYTES = 2 << 20;

  private record LongList(byte[] placeholder, List<EpochTransition> transitions) {}

  /** In the order of the JSON, which is that of {@link TransitionPages#editTransitions}. */
  private final Queue<LongList> lists = new ArrayDeque<>();

  /** What follows the chunks so far, and the transitions of the list in progress. */
  private byte[] remainingJson = {};

  private int nextIndex;

  private ProofBody() {}

  /** Reads up to a page of each list of transitions, so it must run as a query. */
  static ApiResponse createResponse(Object proof) {
    ProofBody body = new ProofBody();
    ApiResponse.Content content =
        ApiResponse.createJson(TransitionPages.editTransitions(proof, body::replaceLongList));
    body.remainingJson = content.body();
    return body.lists.isEmpty()
        ? content
        : new ApiResponse.JsonChunks(content.body().length + RESERVED_CHUNK_BYTES, body);
  }

  private List<EpochTransition> replaceLongList(List<EpochTransition> transitions) {
    List<EpochTransition> page = TransitionPages.abridgeList(transitions);
    if (page.size() == transitions.size()) {
      return page;
    }
    // No proposer can put this text into a value.
    var placeholder =
        new EpochTransition(
            page.getLast().closingHead(),
            List.of(new SnapshotChange.RemoveNode(UUID.randomUUID().toString())));
    lists.add(new LongList(Json.toBytes(placeholder), transitions));
    return List.of(placeholder);
  }

  @Override
  public byte[] readChunk() {
    LongList list = lists.peek();
    if (list == null) {
      byte[] lastChunk = remainingJson;
      remainingJson = new byte[0];
      return lastChunk;
    }
    ByteWriter chunk = new ByteWriter();
    if (nextIndex == 0) {
      int offset = Bytes.indexOf(remainingJson, list.placeholder);
      checkState(offset >= 0, "the lists of transitions are not in the order of the JSON");
      chunk.writeFixed(remainingJson, 0, offset);
      remainingJson =
          Arrays.copyOfRange(remainingJson, offset + list.placeholder.length, remainingJson.length);
    }
    do {
      if (nextIndex > 0) {
        chunk.writeByte(',');
      }
      chunk.writeFixed(Json.toBytes(list.transitions.get(nextIndex++)));
    } while (nextIndex < list.transitions.size() && chunk.size() < CHUNK_BYTES);
    if (nextIndex == list.transitions.size()) {
      lists.remove();
      nextIndex = 0;
    }
    return chunk.toBytes();
  }
}
