package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import java.util.Optional;
import java.util.function.Consumer;

/** Builds the inputs that make a boundary due. */
public final class Boundaries {
  private Boundaries() {}

  /**
   * Passes a change of the last node's weight with the nodes from {@code firstIndex} on, in two
   * blocks, which {@code commitBlock} commits.
   */
  public static void passWeightChange(
      TestChain chain, int weight, int firstIndex, Consumer<Consumer<EngineBuilder>> commitBlock) {
    int nodeCount = chain.getState().epoch().snapshot().nodeCount();
    long number = ((EngineState) chain.getState()).nextNumber();
    commitBlock.accept(
        builder -> {
          assertTrue(
              builder.addProposal(
                  chain.createProposal(
                      ProposalType.WEIGHT_CHANGE,
                      TestNetwork.getNodeId(nodeCount - 1),
                      String.valueOf(weight))));
          for (int index = firstIndex; index < nodeCount; index++) {
            assertTrue(builder.executor().addFence(signNextFence(chain, index)));
          }
        });
    Anchor anchor = new Anchor(chain.getState().height(), chain.getState().blockHash());
    commitBlock.accept(
        builder -> {
          for (int index = firstIndex; index < nodeCount; index++) {
            addRecord(chain, builder, anchor, EngineChain.parseChoices(number, "y"), index);
          }
        });
  }

  static void addRecord(
      TestChain chain, EngineBuilder builder, Anchor anchor, RangeChoices choices, int nodeIndex) {
    RangeRecord record =
        RangeRecord.sign(
            chain.network().genesis().ledgerId(),
            anchor,
            choices,
            nodeIndex,
            chain.network().getEd25519Signer(TestNetwork.getNodeId(nodeIndex)));
    assertEquals(Optional.empty(), builder.executor().addRecord(record));
  }

  public static Fence signNextFence(TestChain chain, int nodeIndex) {
    EngineState state = (EngineState) chain.getState();
    return Fence.sign(
        chain.network().genesis().ledgerId(),
        nodeIndex,
        state.voters().getVoter(nodeIndex).nonce(),
        new Digest(state.height(), 2, 0, 0),
        chain.network().getEd25519Signer(TestNetwork.getNodeId(nodeIndex)));
  }
}
