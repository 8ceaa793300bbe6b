package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads the votes that reach it, adds the signatures of all faulty nodes, and shows each resulting
 * certificate to a few nodes, often late.
 */
public final class CertificateAssembler implements Behavior {
  private record VoteKey(long epoch, Statement statement) {}

  private final Map<VoteKey, Map<Integer, BlsSignature>> signatures = new HashMap<>();
  private final Set<VoteKey> assembledKeys = new HashSet<>();

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    int senderIndex = adversary.getEpoch().snapshot().indexOf(peerId);
    if (message instanceof Vote vote
        && vote.epoch() == adversary.getEpoch().number()
        && senderIndex >= 0) {
      if (!process.getFaultyKeys().containsKey(peerId)) {
        addVote(adversary, senderIndex, vote);
      }
    } else {
      Behavior.super.receive(process, peerId, message);
    }
  }

  private void addVote(Adversary adversary, int senderIndex, Vote vote) {
    Epoch epoch = adversary.getEpoch();
    VoteKey key = new VoteKey(vote.epoch(), vote.statement());
    Map<Integer, BlsSignature> collected =
        signatures.computeIfAbsent(key, _ -> signAsFaultyNodes(adversary, vote.statement()));
    collected.put(senderIndex, vote.signature());
    NodeSet signers =
        NodeSet.of(
            epoch.snapshot().nodeCount(), collected.keySet().stream().mapToInt(Integer::intValue));
    if (epoch.snapshot().sumWeight(signers) >= epoch.getCommitQuorum() && assembledKeys.add(key)) {
      Certificate certificate =
          new Certificate(
              vote.statement(), signers, adversary.aggregate(List.copyOf(collected.values())));
      adversary
          .process()
          .schedule(
              adversary.drawBoolean() ? 0 : adversary.drawInt(2_000),
              () -> adversary.sendToSubset(new Certificates(vote.epoch(), List.of(certificate))));
    }
  }

  private static Map<Integer, BlsSignature> signAsFaultyNodes(
      Adversary adversary, Statement statement) {
    Epoch epoch = adversary.getEpoch();
    byte[] bytes = statement.toSignedBytes(epoch.id());
    Map<Integer, BlsSignature> faultySignatures = new TreeMap<>();
    adversary
        .process()
        .getFaultyKeys()
        .forEach(
            (nodeId, keys) -> {
              int index = epoch.snapshot().indexOf(nodeId);
              if (index >= 0) {
                faultySignatures.put(index, keys.bls().sign(bytes));
              }
            });
    return faultySignatures;
  }
}
