package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@link Evidence.OfChoices}: two different choices on the proposal at {@code
 * position} of a batch.
 *
 * @param decision present exactly if one choice is a late record. It ties the record's proposal ID
 *     to the batch. A batch path would not do: an honest node can have chosen otherwise on an
 *     opening block that never became final.
 */
public record ChoiceConflict(
    BlockHeader opening,
    int position,
    LateBallot first,
    LateBallot second,
    @Nullable DecisionProof decision)
    implements Encodable {
  /** A decision with its path to a head. */
  public record DecisionProof(Entry entry, List<Digest> inclusionPath, Head head)
      implements Encodable {
    private static final int MAX_PATH_LENGTH = 64;

    public DecisionProof {
      checkArgument(entry.content() instanceof Entry.Decision, "the entry must be a decision");
      inclusionPath = List.copyOf(inclusionPath);
    }

    static DecisionProof read(ByteReader reader) {
      return new DecisionProof(
          Entry.read(reader), reader.readList(MAX_PATH_LENGTH, Digest::read), Head.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(entry).writeList(inclusionPath).write(head);
    }

    Entry.Decision getContent() {
      return (Entry.Decision) entry.content();
    }

    boolean verify(SignatureScheme scheme, Epoch headEpoch) {
      BlockHeader header = head.header();
      return MerkleProofs.verifyInclusion(
              entry.computeHash(),
              entry.index(),
              header.ledgerSize(),
              inclusionPath,
              header.ledgerRoot())
          && head.verify(scheme, headEpoch);
    }
  }

  public ChoiceConflict {
    checkArgument(opening.extension().isEmpty(), "opening_header must not have an extension");
    checkArgument(
        position >= 0 && position < opening.batchSize(),
        "position must be below the batch size %s, got %s",
        opening.batchSize(),
        position);
    checkArgument(
        LongStream.of(opening.height(), opening.timestampMs(), opening.ledgerSize())
            .allMatch(value -> value <= Limits.MAX_JSON_INTEGER),
        "the numbers of the opening header must be in [0, 2^53), which JSON can hold");
    boolean hasRecord = first.record() != null || second.record() != null;
    checkArgument(
        first.epoch() >= opening.epoch()
            && (hasRecord ? first.epoch() <= second.epoch() : first.epoch() < second.epoch()),
        "the epochs of the opening and the choices must ascend, strictly between two ballots");
    checkArgument(
        decision == null
            ? !hasRecord
            : hasRecord
                && decision.getContent().openingHash().equals(opening.computeHash())
                && decision.getContent().position() == position
                && decision.head().header().epoch() >= second.epoch(),
        "exactly a late record needs the position's decision, under a head of its epoch or later");
    checkArgument(
        isConflict(opening, position, first, second, decision), "the two choices do not conflict");
  }

  /** One late record conflicts with itself if it names a proposal with two choices. */
  public static boolean isConflict(
      BlockHeader opening,
      int position,
      LateBallot first,
      LateBallot second,
      @Nullable DecisionProof decision) {
    Digest proposalId = decision == null ? Digest.ZERO : decision.getContent().proposalId();
    List<Choice> secondChoices = second.listChoices(opening.batchSize(), position, proposalId);
    return first.listChoices(opening.batchSize(), position, proposalId).stream()
        .anyMatch(choice -> secondChoices.stream().anyMatch(other -> other != choice));
  }

  public static ChoiceConflict read(ByteReader reader) {
    return new ChoiceConflict(
        BlockHeader.read(reader),
        reader.readCount(Limits.MAX_BATCH_SIZE - 1),
        LateBallot.read(reader),
        LateBallot.read(reader),
        reader.readOptional(DecisionProof::read).orElse(null));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(opening)
        .writeCount(position)
        .write(first)
        .write(second)
        .writeOptional(Optional.ofNullable(decision));
  }

  /** {@code offenderIndex} is in the snapshot of the second choice. */
  public Evidence.OfChoices toEvidence(int offenderIndex) {
    return new Evidence.OfChoices(second.epoch(), offenderIndex, ByteBuffer.wrap(encode()));
  }

  /** Returns empty if the content is malformed or of another epoch than {@code evidence}. */
  public static Optional<ChoiceConflict> decode(Evidence.OfChoices evidence) {
    try {
      return Optional.of(ByteReader.decode(evidence.conflict().array(), ChoiceConflict::read))
          .filter(conflict -> conflict.second.epoch() == evidence.epoch());
    } catch (DecodingException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the index in {@code earlier} of the node at {@code nodeIndex} of {@code later}, or -1
   * if it is absent or has other keys, or if {@code earlier} precedes rules version 3.
   */
  public static int findEarlierIndex(Epoch earlier, Epoch later, int nodeIndex) {
    if (earlier.rulesVersion() < RulesVersion.THIRD || nodeIndex >= later.snapshot().nodeCount()) {
      return -1;
    }
    NodeInfo node = later.snapshot().getNode(nodeIndex);
    int index = earlier.snapshot().indexOf(node.nodeId());
    return index >= 0
            && earlier.snapshot().getNode(index).ed25519Key().equals(node.ed25519Key())
            && earlier.snapshot().getNode(index).blsKey().equals(node.blsKey())
        ? index
        : -1;
  }

  /**
   * Returns whether all signatures of either kind of evidence are valid and name its offenders.
   * Only the ledger knows whether a rejoin excuses an {@link Evidence.OfChoices}.
   */
  public static boolean verifyEvidence(
      SignatureScheme scheme, Evidence evidence, LongFunction<Optional<Epoch>> findEpoch) {
    Epoch epoch = findEpoch.apply(evidence.epoch()).orElse(null);
    return epoch != null
        && switch (evidence) {
          case Evidence.OfClaims claims -> claims.verify(scheme, epoch);
          case Evidence.OfChoices choices ->
              decode(choices)
                  .map(found -> found.verify(scheme, epoch, choices.offenderIndex(), findEpoch))
                  .orElse(false);
          case Evidence.OfRecords _, Evidence.OfContradiction _ -> false;
        };
  }

  private boolean verify(
      SignatureScheme scheme,
      Epoch secondEpoch,
      int offenderIndex,
      LongFunction<Optional<Epoch>> findEpoch) {
    Epoch firstEpoch = findEpoch.apply(first.epoch()).orElse(null);
    if (firstEpoch == null) {
      return false;
    }
    int firstIndex = findEarlierIndex(firstEpoch, secondEpoch, offenderIndex);
    Digest openingHash = opening.computeHash();
    return first.streamSigners().anyMatch(index -> index == firstIndex)
        && second.streamSigners().anyMatch(index -> index == offenderIndex)
        && first.verifySignature(scheme, firstEpoch, openingHash)
        && second.verifySignature(scheme, secondEpoch, openingHash)
        && (decision == null
            || findEpoch
                .apply(decision.head().header().epoch())
                .map(headEpoch -> decision.verify(scheme, headEpoch))
                .orElse(false));
  }
}
