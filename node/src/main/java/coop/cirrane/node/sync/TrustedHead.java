package coop.cirrane.node.sync;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.HeadDocuments;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.RowRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * The epochs up to that of a head which the operator trusts. Their keys may be retired and leaked,
 * so a node takes neither blocks nor transitions of an earlier epoch from its peers.
 *
 * @param transitions by the number of the epoch that each one closes
 */
public record TrustedHead(List<EpochTransition> transitions) {
  /** Trusts the genesis alone. */
  public static final TrustedHead GENESIS = new TrustedHead(List.of());

  /** Reads a head file, and checks that it is on one branch with {@code ledger}. */
  public static TrustedHead read(Path file, SignatureScheme scheme, Ledger ledger)
      throws IOException {
    JsonNode document = Json.readFile(file, JsonNode.class);
    try {
      EpochChain chain = HeadDocuments.parse(document);
      BlockHeader header = chain.head().header();
      checkArgument(
          chain.transitions().size() >= header.epoch(),
          "a head of epoch %s needs as many transitions, got %s; save it with cirrane head --output",
          header.epoch(),
          chain.transitions().size());
      var trusted = new TrustedHead(chain.transitions().subList(0, (int) header.epoch()));
      Epoch epoch = ledger.findEpoch(header.epoch()).orElse(ledger.getFinalizedState().epoch());
      String mismatch =
          "it is of another ledger or branch than this node's epoch " + epoch.number();
      while (epoch.number() < header.epoch()) {
        EpochTransition transition = trusted.transitions.get((int) epoch.number());
        checkArgument(
            transition.closingHead().header().snapshotHash().equals(epoch.snapshot().hash()),
            mismatch);
        epoch = transition.verifyAndApply(scheme, epoch);
      }
      checkArgument(chain.head().verify(scheme, epoch), mismatch);
      return trusted;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("trusted_head_file " + file + ": " + e.getMessage(), e);
    }
  }

  long getEpochNumber() {
    return transitions.size();
  }

  /** Returns {@code source} with the trusted transitions in place of its own. */
  CheckpointSource overrideTransitions(CheckpointSource source) {
    return new CheckpointSource() {
      @Override
      public List<EpochTransition> fetchTransitions(long fromEpoch) throws CheckpointException {
        return fromEpoch < transitions.size()
            ? transitions.subList((int) fromEpoch, transitions.size())
            : source.fetchTransitions(fromEpoch);
      }

      @Override
      public void fetchRows(
          List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
          throws CheckpointException {
        source.fetchRows(requests, isOrdered, acceptRow);
      }
    };
  }
}
