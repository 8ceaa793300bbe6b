package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Maps;
import com.sun.management.ThreadMXBean;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.node.policy.rules.RuleSet;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the thread CPU time and the allocation per proposal of each step between a block and its
 * choices, without the network. Runs only on request: {@code bin/test -pl node -am
 * -Dtest=WebhookBenchmark}.
 */
class WebhookBenchmark {
  private static final int PAGE_SIZE = 150;
  private static final int PAGE_COUNT = 5_000;
  private static final String POLICY =
      """
      version: 2
      rules:
        - {when: 'key.startsWith("a/") && id_hash % 10 == 0', vote: no}
        - {when: 'key.startsWith("b/") && id_hash % 10 == 0', vote: no}
        - {when: 'key.startsWith("c/")', vote: no}
        - {when: 'key.startsWith("d/")', vote: manual}
        - {when: 'key.startsWith("e/")', vote: webhook}
      webhook: {url: 'http://localhost/', reads_current_value: false}
      """;

  @Test
  void measureSteps(@TempDir Path directory) throws Exception {
    RuleSet rules = PolicyFile.load(Files.writeString(directory.resolve("policy.yaml"), POLICY));
    EngineChain chain = EngineChain.createFenced(10, 10, 10, 10);
    String value = '"' + "v".repeat(246) + '"';
    SignedProposal[] proposals =
        IntStream.range(0, PAGE_SIZE)
            .mapToObj(index -> chain.createProposal(PolicyFixture.TYPE, "e/" + index, value))
            .toArray(SignedProposal[]::new);
    long firstNumber = chain.openProposals(proposals);
    EngineState state = chain.getState();
    PageView page = state.findPage(firstNumber).orElseThrow();
    printCost(
        "read and evaluate",
        () ->
            new BlankPositions(page, page.listOpenPositions(), state)
                .applyRules(rules, state, () -> 0)
                .size());
    var awaiting = new AwaitingPage(page, state);
    awaiting.unconditionalPositions.set(0, PAGE_SIZE);
    var writer =
        new WebhookRequestWriter(
            new WebhookRequest.Origin(state.blockHash(), "node"),
            new LedgerViews.BlockView(chain.getState()),
            rules);
    printCost(
        "read and write the request",
        () -> {
          writer.startRequest(0);
          for (int position = 0; position < PAGE_SIZE; position++) {
            SignedProposal proposal = awaiting.batch.getProposal(position);
            writer.addBallot(
                new PendingBallot(awaiting, position, proposal),
                proposal,
                new LedgerViews.BlockView(chain.getState()));
          }
          return writer.finishRequest().ballots().size();
        });
    var ids = page.batch().proposals().stream().map(proposal -> proposal.id().toHex()).toList();
    byte[] response = Json.toBytes(Map.of("votes", Maps.toMap(ids, _ -> "yes")));
    printCost("parse the response", () -> WebhookClient.parseVotes(200, response).answers().size());
  }

  private static void printCost(String name, Callable<Integer> processPage) throws Exception {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 4; round++) {
      long startNs = threads.getCurrentThreadCpuTime();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int count = 0; count < PAGE_COUNT; count++) {
        assertEquals(PAGE_SIZE, processPage.call());
      }
      System.out.printf(
          "%s: %d ns and %d bytes per proposal%n",
          name,
          (threads.getCurrentThreadCpuTime() - startNs) / PAGE_COUNT / PAGE_SIZE,
          (threads.getCurrentThreadAllocatedBytes() - startBytes) / PAGE_COUNT / PAGE_SIZE);
    }
  }
}
