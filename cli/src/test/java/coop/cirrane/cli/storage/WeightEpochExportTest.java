package coop.cirrane.cli.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backlog of expiries outlasts a boundary that removes a node, and keeps the earlier weights. */
class WeightEpochExportTest {
  private static final int PROPOSAL_COUNT = 18_000;

  @Test
  void exportsBallotsByTheNodesOfTheWeightEpoch(@TempDir Path directory)
      throws IOException, InvalidBlockException {
    EngineChain chain =
        EngineChain.createFenced(TestNetwork.createNative(10, 15, 15, 15, 15, 15, 15));
    SignedProposal ban =
        chain.createProposal(ProposalType.NODE_BAN, TestNetwork.getNodeId(0), "\"retired\"");
    long banNumber = chain.openProposals(ban);
    while (chain.getState().nextNumber() < PROPOSAL_COUNT) {
      chain.openProposals(
          Stream.generate(() -> chain.createPlainProposal(10_000))
              .limit(1_000)
              .toArray(SignedProposal[]::new));
    }
    long lastNumber = chain.getState().nextNumber() - 1;
    chain.vote(lastNumber, "y", 1);
    chain.advanceTime(20_000);
    chain.vote(banNumber, "y", chain.listNodeIndexes());
    chain.commitQueuedWork();
    Entry last = chain.store().listEntries().getLast();
    assertEquals(List.of(1L, 0L), List.of(last.epoch(), last.getWeightEpoch()));

    Genesis genesis = chain.network().genesis();
    Path data = directory.resolve("data");
    try (LedgerStorage storage =
        LedgerStorage.open(data, genesis, NativeSignatureScheme.INSTANCE, _ -> {})) {
      Ledger ledger = storage.getLedger();
      for (long height = 1; height <= chain.getState().height(); height++) {
        ChainSegment segment = chain.store().readChain(height, 0, 1).orElseThrow();
        Block block = segment.blocks().getFirst();
        ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
      }
    }
    Json.writeFile(directory.resolve("genesis.json"), genesis);
    assertEquals("100", exportRow(directory, last, "--outcome=expired").get("total_weight"));
    Map<String, String> row = exportRow(directory, last, "--ballots");
    assertEquals(
        List.of("1", "0", "100", TestNetwork.getNodeId(1)),
        Stream.of("epoch", "weight_epoch", "total_weight", "yes_nodes").map(row::get).toList());
  }

  private static Map<String, String> exportRow(Path directory, Entry entry, String option)
      throws IOException {
    Path file = directory.resolve(option + ".csv");
    CommandResult.runCommand(
            "export",
            "--format=csv",
            option,
            "--from=" + entry.index(),
            "--output=" + file,
            "--data-dir=" + directory.resolve("data"),
            "--genesis=" + directory.resolve("genesis.json"))
        .assertExitCode(0);
    List<List<String>> lines =
        Lists.transform(
            Files.readAllLines(file),
            Splitter.on(',').trimResults(CharMatcher.is('"'))::splitToList);
    return Maps.toMap(
        lines.getFirst(), column -> lines.getLast().get(lines.getFirst().indexOf(column)));
  }
}
