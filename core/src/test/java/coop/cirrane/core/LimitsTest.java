package coop.cirrane.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.JsonTokens;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.BlsPublicKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tries each limit of the formats at its value and one step beyond it. */
class LimitsTest {
  private final RandomValues values = new RandomValues(new Random(1));

  private static void assertMaximum(int limit, IntConsumer create) {
    create.accept(limit);
    assertThrows(IllegalArgumentException.class, () -> create.accept(limit + 1));
  }

  private static void assertMinimum(int limit, IntConsumer create) {
    assertMaximum(-limit, negated -> create.accept(-negated));
  }

  private static <T extends Encodable> void assertDecodes(T value, Function<ByteReader, T> read) {
    assertEquals(value, ByteReader.decode(value.encode(), read));
  }

  private void checkProposal(
      String memberId, String key, String value, long deadlineMs, long version) {
    Proposal proposal =
        new Proposal(memberId, values.nextEd25519Key(), "type", key, value, deadlineMs, version, 0);
    assertDecodes(proposal, Proposal::read);
    assertEquals(proposal, Json.parse(Json.toBytes(proposal), Proposal.class));
  }

  private NodeInfo createNode(int index, int weight, String address) {
    return new NodeInfo(
        "node-" + index,
        "member-0",
        weight,
        "region",
        address,
        BlsPublicKey.fromBytes(values.nextBytes(BlsPublicKey.LENGTH)),
        values.nextCompressedSignature(),
        values.nextEd25519Key(),
        values.nextDigest());
  }

  private void checkGenesis(int memberCount, int nodeCount, int typeCount, int quorumPercent) {
    Snapshot snapshot =
        new Snapshot(
            0,
            IntStream.range(0, memberCount)
                .mapToObj(index -> new MemberInfo("member-" + index, values.nextEd25519Key()))
                .toList(),
            IntStream.range(0, nodeCount)
                .mapToObj(index -> createNode(index, Limits.MAX_WEIGHT, "host:1"))
                .toList());
    Genesis genesis =
        new Genesis(
            "name",
            quorumPercent,
            IntStream.range(0, typeCount)
                .mapToObj(index -> new ProposalType("type-" + index, 67))
                .toList(),
            snapshot);
    assertDecodes(snapshot, Snapshot::read);
    assertEquals(genesis.ledgerId(), Json.parse(Json.toBytes(genesis), Genesis.class).ledgerId());
  }

  private void checkBody(
      int proposalCount, int recordCount, int withdrawalCount, int evidenceCount, int rejoinCount) {
    assertDecodes(
        new BlockBody(
            0,
            Collections.nCopies(proposalCount, values.nextProposal()),
            List.of(
                new BatchBallots(
                    Digest.ZERO,
                    Collections.nCopies(
                        recordCount, values.nextBatchBallots().records().getFirst()))),
            Collections.nCopies(withdrawalCount, values.nextWithdrawal()),
            Collections.nCopies(evidenceCount, values.nextEvidence()),
            Collections.nCopies(rejoinCount, values.nextRejoin())),
        BlockBody::read);
  }

  @Test
  void limitsAProposal() {
    assertMaximum(
        Limits.MAX_IDENTIFIER_LENGTH, length -> checkProposal("m".repeat(length), "k", "1", 1, 0));
    assertMaximum(
        Limits.MAX_KEY_BYTES,
        length -> checkProposal("m", "é" + "k".repeat(length - 2), "1", 1, 0));
    assertMaximum(
        Limits.MAX_VALUE_BYTES,
        length -> checkProposal("m", "k", "é" + "1".repeat(length - 2), 1, 0));
    assertMinimum(1, length -> checkProposal("m", "k".repeat(length), "1", 1, 0));
    assertMaximum(0, excess -> checkProposal("m", "k", "1", Limits.MAX_JSON_INTEGER + excess, 0));
    assertMaximum(0, excess -> checkProposal("m", "k", "1", 1, Limits.MAX_JSON_INTEGER + excess));
    assertMaximum(
        Limits.MAX_PROPOSAL_SET_SIZE,
        size ->
            assertDecodes(
                new MemberSignature(
                    size - 1,
                    size,
                    Collections.nCopies(12, Digest.ZERO),
                    values.nextEd25519Signature()),
                MemberSignature::read));
  }

  @Test
  void limitsAGenesis() {
    assertMaximum(Limits.MAX_MEMBER_COUNT, count -> checkGenesis(count, 4, 1, 0));
    assertMaximum(Limits.MAX_NODE_COUNT, count -> checkGenesis(1, count, 1, 0));
    assertMinimum(Limits.MIN_NODE_COUNT, count -> checkGenesis(1, count, 1, 0));
    assertMaximum(Limits.MAX_TYPE_COUNT, count -> checkGenesis(1, 4, count, 0));
    assertMinimum(67, percent -> checkGenesis(1, 4, 1, percent));
    assertMaximum(100, percent -> checkGenesis(1, 4, 1, percent));
    assertMinimum(
        67, percent -> assertDecodes(new ProposalType("type", percent), ProposalType::read));
    assertMaximum(
        100, percent -> assertDecodes(new ProposalType("type", percent), ProposalType::read));
  }

  @Test
  void limitsANode() {
    assertMinimum(1, weight -> assertDecodes(createNode(0, weight, "host:1"), NodeInfo::read));
    assertMaximum(
        Limits.MAX_WEIGHT,
        weight -> assertDecodes(createNode(0, weight, "host:1"), NodeInfo::read));
    assertMaximum(65_535, port -> assertDecodes(createNode(0, 1, "host:" + port), NodeInfo::read));
    assertMaximum(
        Limits.MAX_ADDRESS_LENGTH,
        length -> assertDecodes(createNode(0, 1, "h".repeat(length - 2) + ":1"), NodeInfo::read));
  }

  @Test
  void limitsABlock() {
    assertMaximum(Limits.MAX_BATCH_SIZE, count -> checkBody(count, 1, 0, 0, 0));
    assertMaximum(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, count -> checkBody(0, count, 0, 0, 0));
    assertMaximum(Limits.MAX_WITHDRAWALS_PER_BLOCK, count -> checkBody(0, 1, count, 0, 0));
    assertMaximum(Limits.MAX_EVIDENCE_PER_BLOCK, count -> checkBody(0, 1, 0, count, 0));
    assertMaximum(Limits.MAX_REJOINS_PER_BLOCK, count -> checkBody(0, 1, 0, 0, count));
    assertMaximum(
        Limits.MAX_BODY_BYTES,
        length ->
            ByteReader.decode(
                new ByteWriter().writeBytes(new byte[length]).toBytes(),
                reader -> Block.readBody(reader, values::nextHeader)));
  }

  @Test
  void limitsARequest() {
    assertMaximum(
        ApiLimits.MAX_ITEMS_PER_REQUEST,
        count ->
            assertDecodes(
                new StreamFrame.Submit(0, Collections.nCopies(count, values.nextProposal())),
                StreamFrame::read));
    assertMaximum(
        ApiLimits.MAX_ITEMS_PER_REQUEST,
        count ->
            assertDecodes(
                new StreamFrame.Subscribe(0, Collections.nCopies(count, Digest.ZERO)),
                StreamFrame::read));
    assertMaximum(
        ApiLimits.MAX_REQUEST_TOKENS,
        count ->
            JsonTokens.checkCount(Json.toBytes(new int[count - 2]), ApiLimits.MAX_REQUEST_TOKENS));
    byte[] savedRead =
        Json.toBytes(Map.of("proofs", Collections.nCopies(100, Map.of("shape", ""))));
    JsonTokens.checkProofCount(savedRead, 10);
    assertThrows(IllegalArgumentException.class, () -> JsonTokens.checkCount(savedRead, 10));
    assertMaximum(
        Json.MAX_NESTING_DEPTH,
        depth -> Json.parse("[".repeat(depth) + "]".repeat(depth), JsonNode.class));
  }
}
