package coop.cirrane.testbed.replay;

import com.google.common.net.HostAndPort;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsKeySequence;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The genesis, the keys of the emulated nodes, and the files of the one real node. */
final class ReplayNetwork {
  private static final int MEMBER_COUNT = 140;
  private static final int[] TOP_WEIGHTS = {9_000, 7_000, 6_000};

  final Genesis genesis;

  /** The index of the real node. The index of each node is its rank by weight. */
  final int realIndex;

  final BlsKeySequence blsKeys = new BlsKeySequence();
  final List<Ed25519PrivateKey> ed25519Keys = new ArrayList<>();
  final List<TlsKey> tlsKeys = new ArrayList<>();
  final Path configFile;
  final URI webhookUrl;
  final String apiAddress;

  /** Nothing listens here. The emulated nodes have its port on other loopback addresses. */
  final String closedAddress;

  private final Map<String, MemberKey> memberKeys = new TreeMap<>();

  ReplayNetwork(Path directory, ReplayOptions options, Resources resources) throws IOException {
    realIndex = options.rank;
    closedAddress = reserveAddress(resources);
    int emulatedPort = HostAndPort.fromString(closedAddress).getPort();
    webhookUrl = URI.create("http://" + reserveAddress(resources) + "/");
    apiAddress = reserveAddress(resources);
    String peerAddress = reserveAddress(resources);
    Path dataDirectory = directory.resolve("data");
    List<NodeInfo> nodes = new ArrayList<>();
    for (int index = 0; index < options.nodeCount; index++) {
      String nodeId = "node-%04d".formatted(index);
      String memberId =
          "member-%03d".formatted(index < 20 ? index : 20 + index % (MEMBER_COUNT - 20));
      memberKeys.computeIfAbsent(memberId, MemberKey::generate);
      ed25519Keys.add(SigningKeys.generate().toEd25519Key());
      tlsKeys.add(TlsKey.generate());
      // At 600 nodes, the top 3 hold 22% and the top 20 hold 45%.
      int weight = index < TOP_WEIGHTS.length ? TOP_WEIGHTS[index] : 25 + 12_000 / (index + 1);
      String region = "region-" + index % 3;
      nodes.add(
          index == realIndex
              ? NodeInitializer.initialize(
                  directory,
                  dataDirectory,
                  new NodeInitializer.Request(nodeId, memberId, weight, region, peerAddress))
              : new NodeInfo(
                  nodeId,
                  memberId,
                  weight,
                  region,
                  "127.1.%d.%d:%d".formatted(index / 250, 1 + index % 250, emulatedPort),
                  blsKeys.getPublicKey(index),
                  blsKeys.provePossession(index),
                  ed25519Keys.getLast().getPublicKey(),
                  tlsKeys.getLast().computeKeyHash()));
    }
    List<MemberInfo> members = memberKeys.values().stream().map(MemberKey::toMemberInfo).toList();
    genesis = new Genesis("replay", 0, DevnetTypes.ALL, new Snapshot(0, members, nodes));
    Path genesisFile = directory.resolve("genesis.json");
    Json.writeFile(genesisFile, genesis);
    NodeInfo node = nodes.get(realIndex);
    memberKeys.get(node.memberId()).write(directory.resolve("member.key"));
    configFile = directory.resolve(NodeConfig.FILE_NAME);
    NodeConfig.createDefault(node.nodeId(), genesisFile, dataDirectory, peerAddress, apiAddress)
        .withPolicy(
            DevnetPolicy.write(
                directory,
                VotePattern.Voter.create(node.nodeId(), node.memberId()),
                webhookUrl,
                directory))
        .write(configFile);
  }

  /** Binds a loopback port without listening, so that no outgoing connection takes it. */
  private static String reserveAddress(Resources resources) throws IOException {
    Socket socket = resources.add(new Socket());
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress("127.0.0.1", 0));
    return "127.0.0.1:" + socket.getLocalPort();
  }

  int getNodeCount() {
    return genesis.snapshot().nodeCount();
  }

  NodeInfo getNode(int index) {
    return genesis.snapshot().getNode(index);
  }

  IntStream streamEmulatedIndexes() {
    return IntStream.range(0, getNodeCount()).filter(index -> index != realIndex);
  }

  /** Returns an emulated node among the heaviest {@code count}, which differs by {@code turn}. */
  int selectPeer(long turn, int count) {
    int index = Math.floorMod(turn, count);
    return index < realIndex ? index : index + 1;
  }

  SignedProposal signProposal(Proposal proposal) {
    return SignedProposal.sign(
        genesis.ledgerId(), proposal, memberKeys.get(proposal.memberId()).toPrivateKey());
  }

  /** The signers are the heaviest nodes, less a few that differ by the statement. */
  Certificate createCertificate(Epoch epoch, Statement statement) {
    SplittableRandom random = new SplittableRandom(statement.hashCode());
    BitSet signers = new BitSet();
    long weight = 0;
    for (int index = 0; weight < epoch.getCommitQuorum(); index++) {
      if (index != realIndex && (index < 10 || random.nextInt(10) > 0)) {
        signers.set(index);
        weight += epoch.snapshot().getWeight(index);
      }
    }
    return new Certificate(
        statement,
        NodeSet.of(getNodeCount(), signers.stream()),
        blsKeys.signAggregate(signers.stream(), statement.toSignedBytes(epoch.id())));
  }
}
