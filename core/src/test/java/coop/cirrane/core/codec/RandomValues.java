package coop.cirrane.core.codec;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.VoterTable;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.Inclusion;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates well-formed values for codec tests. Their keys and signatures are random bytes. */
public record RandomValues(Random random) {
  private static final List<String> TEXT_PIECES = List.of("a", "\"", "\0", "\n", "é", "€", "😀");

  public <T> List<T> nextList(int minSize, int maxSize, Supplier<T> nextElement) {
    return Stream.generate(nextElement).limit(random.nextInt(minSize, maxSize + 1)).toList();
  }

  public <T> T nextElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  public long nextCounter() {
    return random.nextLong(1L << random.nextInt(1, 50));
  }

  public String nextIdentifier() {
    return Long.toHexString(random.nextLong());
  }

  public String nextText() {
    return String.join("", nextList(1, 60, () -> nextElement(TEXT_PIECES)));
  }

  public Digest nextDigest() {
    return Digest.fromBytes(nextBytes(Digest.LENGTH));
  }

  public Ed25519PublicKey nextEd25519Key() {
    return Ed25519PublicKey.fromBytes(nextBytes(Ed25519PublicKey.LENGTH));
  }

  public Ed25519Signature nextEd25519Signature() {
    return Ed25519Signature.fromBytes(nextBytes(Ed25519Signature.LENGTH));
  }

  public BlsSignature nextCompressedSignature() {
    return BlsSignature.fromBytes(nextBytes(BlsSignature.COMPRESSED_LENGTH));
  }

  /** Always contains index 0. */
  public NodeSet nextNodeSet() {
    int nodeCount = random.nextInt(4, 200);
    return NodeSet.of(
        nodeCount,
        IntStream.range(0, nodeCount).filter(index -> index == 0 || random.nextBoolean()));
  }

  public ChoiceVector nextChoices(int size) {
    return ChoiceVector.create(size, _ -> nextElement(List.of(Choice.values())));
  }

  public Sheet nextSheet() {
    return new Sheet(nextDigest(), nextChoices(random.nextInt(200)));
  }

  /** Returns a vector with at least one ballot, of any density. */
  public ChoiceVector nextSparseVector() {
    int size = random.nextInt(1, 2 << random.nextInt(12));
    int certainPosition = random.nextInt(size);
    int meanGap = 1 << random.nextInt(8);
    return ChoiceVector.create(
        size,
        position ->
            position == certainPosition || random.nextInt(meanGap) == 0
                ? nextElement(List.of(Choice.YES, Choice.NO, Choice.ABSTAIN))
                : Choice.BLANK);
  }

  public BallotSet nextBallotSet() {
    return new BallotSet(
        random.nextInt(600),
        nextList(1, 5, () -> new Digest(0, 0, 0, random.nextInt(8))).stream()
            .distinct()
            .sorted()
            .map(openingHash -> new BallotLeaf(openingHash, SparseChoices.of(nextSparseVector())))
            .toList(),
        nextEd25519Signature());
  }

  public BallotProof nextBallotProof() {
    BallotSet set = nextBallotSet();
    return random.nextBoolean()
        ? set.proveLeaf(random.nextInt(set.leaves().size()), set.buildTree())
        : new BallotRecord(nextSparseVector(), nextAttestation());
  }

  public LateBallots nextLateBallots() {
    return new LateBallots(
        random.nextInt(600),
        random.nextInt(300),
        nextList(1, 3, () -> new LateBallots.Item(nextDigest(), Choice.NO)),
        nextEd25519Signature());
  }

  public Attestation nextAttestation() {
    return random.nextBoolean()
        ? new Attestation.Single(random.nextInt(600), nextEd25519Signature())
        : new Attestation.Aggregate(nextNodeSet(), nextCompressedSignature());
  }

  public BatchBallots nextBatchBallots() {
    return new BatchBallots(
        nextDigest(),
        nextList(1, 3, () -> new BallotRecord(nextSheet().choices(), nextAttestation())));
  }

  public Certificate nextCertificate() {
    VoteKind kind = nextElement(List.of(VoteKind.NOTARIZE, VoteKind.FINALIZE, VoteKind.NULLIFY));
    return new Certificate(
        new Statement(kind, nextCounter(), kind == VoteKind.NULLIFY ? Digest.ZERO : nextDigest()),
        nextNodeSet(),
        nextCompressedSignature());
  }

  public SignedProposal nextProposal() {
    int setSize = random.nextInt(1, 300);
    return new SignedProposal(
        new Proposal(
            nextIdentifier(),
            nextEd25519Key(),
            IntStream.range(0, random.nextBoolean() ? 1 : 3)
                .mapToObj(
                    index ->
                        new KeyChange(
                            nextIdentifier(), index + nextText(), nextText(), nextCounter() - 1))
                .toList(),
            random.nextInt(4) == 0 ? nextText() : "",
            random.nextInt(4) == 0
                ? OptionalLong.of(random.nextLong(1L << 42))
                : OptionalLong.empty(),
            nextCounter() + 1,
            random.nextLong()),
        new MemberSignature(
            random.nextInt(setSize),
            setSize,
            nextList(0, 3, this::nextDigest),
            nextEd25519Signature()));
  }

  public Withdrawal nextWithdrawal() {
    return new Withdrawal(nextDigest(), nextEd25519Key(), nextEd25519Signature());
  }

  public Rejoin nextRejoin() {
    return new Rejoin(random.nextInt(600), nextDigest(), nextEd25519Signature());
  }

  public Evidence.OfClaims nextEvidence() {
    var single = new Attestation.Single(0, nextEd25519Signature());
    var group = new Attestation.Aggregate(nextNodeSet(), nextCompressedSignature());
    if (random.nextBoolean()) {
      Digest openingHash = nextDigest();
      return Evidence.create(
          nextCounter(),
          SignedClaim.OfBallots.create(
              openingHash,
              random.nextBoolean()
                  ? new BallotRecord(ChoiceVector.create(5, _ -> Choice.YES), single)
                  : new LeafProof(
                      SparseChoices.of(ChoiceVector.create(2, _ -> Choice.YES)),
                      1,
                      2,
                      List.of(nextDigest()),
                      single)),
          new SignedClaim.OfSheet(
              new Sheet(openingHash, ChoiceVector.create(5, _ -> Choice.NO)), group));
    }
    long view = nextCounter();
    return Evidence.create(
        nextCounter(),
        new SignedClaim.OfVote(new Statement(VoteKind.PROPOSE, view, nextDigest()), single),
        new SignedClaim.OfVote(new Statement(VoteKind.PROPOSE, view, nextDigest()), single));
  }

  public BlockBody nextBody() {
    return new BlockBody(
        random.nextInt(200),
        nextList(0, 2, this::nextProposal),
        nextList(0, 2, this::nextBatchBallots),
        nextList(0, 1, this::nextWithdrawal),
        nextList(0, 1, this::nextEvidence),
        nextList(0, 1, this::nextRejoin),
        nextList(0, 2, this::nextBallotSet),
        nextList(0, 1, this::nextLateBallots));
  }

  public BlockHeader nextHeader(Digest bodyHash) {
    long view = nextCounter();
    long parentView = Views.isWindowStart(view) ? random.nextLong(Views.BASE_VIEW, view) : view - 1;
    return new BlockHeader(
        nextCounter(),
        nextDigest(),
        view,
        nextCounter() + 1,
        parentView,
        nextDigest(),
        random.nextInt(600),
        nextCounter(),
        bodyHash,
        random.nextInt(300),
        nextDigest(),
        nextCounter(),
        nextDigest(),
        nextDigest(),
        nextDigest(),
        nextDigest());
  }

  public Block nextBlock() {
    return Block.create(nextBody(), this::nextHeader);
  }

  public SignedBlock nextSignedBlock() {
    return new SignedBlock(nextBlock(), nextEd25519Signature());
  }

  public Head nextHead() {
    return new Head(nextHeader(nextDigest()), nextNodeSet(), nextCompressedSignature());
  }

  public ChainSegment nextSegment() {
    return new ChainSegment(
        nextList(1, 2, this::nextBlock),
        nextList(0, 2, () -> nextHeader(nextDigest())),
        nextHead());
  }

  public Entry nextEntry() {
    Entry.Content content =
        switch (random.nextInt(3)) {
          case 0 ->
              new Entry.Decision(
                  nextDigest(),
                  nextElement(List.of(Outcome.values())),
                  nextText(),
                  nextDigest(),
                  random.nextInt(300),
                  nextDigest(),
                  nextCounter(),
                  nextCounter(),
                  nextCounter(),
                  nextCounter(),
                  random.nextInt(4) == 0 ? List.of(1L, 1L << 40) : List.of());
          case 1 ->
              new Entry.Offense(
                  nextIdentifier(),
                  nextCounter(),
                  nextElement(List.of(OffenseKind.values())),
                  nextDigest());
          default -> new Entry.EpochChange(nextDigest());
        };
    return new Entry(nextCounter(), nextDigest(), nextCounter(), nextCounter(), content);
  }

  public BlockHeader nextExtendedHeader() {
    var extension =
        new HeaderExtension(
            nextCounter(), nextCounter(), nextDigest(), nextDigest(), random.nextBoolean());
    return nextHeader(nextDigest()).withExtension(Optional.of(extension));
  }

  public Evidence nextInclusionEvidence() {
    Evidence evidence = nextRecordEvidence();
    if (!(evidence instanceof Evidence.OfRecords pair)) {
      return evidence;
    }
    return pair.withInclusion(
        Optional.of(
            new Inclusion(
                ByteBuffer.wrap(nextExtendedHeader().encode()),
                nextList(0, 3, this::nextDigest),
                ByteBuffer.wrap(new BodyPart.Records(List.of(pair.first().record())).encode()),
                pair.ancestry())));
  }

  public Evidence nextRecordEvidence() {
    long number = nextCounter();
    Anchor anchor = new Anchor(nextCounter() + 1, nextDigest());
    EpochRecord first = nextEpochRecord(anchor, number, Choice.YES);
    if (random.nextInt(3) == 0) {
      return new Evidence.OfContradiction(9, random.nextInt(600), number, first.record());
    }
    Optional<Ancestry> ancestry = Optional.empty();
    if (random.nextBoolean()) {
      anchor = new Anchor(anchor.height() + 1, nextDigest());
      ByteBuffer header = ByteBuffer.wrap(nextExtendedHeader().encode());
      ancestry = Optional.of(new Ancestry(header, nextCounter(), nextList(0, 3, this::nextDigest)));
    }
    EpochRecord second = nextEpochRecord(anchor, number, Choice.NO);
    return new Evidence.OfRecords(9, random.nextInt(600), number, first, second, ancestry);
  }

  private EpochRecord nextEpochRecord(Anchor anchor, long number, Choice choice) {
    return new EpochRecord(
        random.nextInt(10),
        new RangeRecord(
            anchor,
            RangeChoices.of(Map.of(number, choice, number + random.nextInt(1, 99), Choice.YES)),
            random.nextBoolean()
                ? new VoterAttestation.Single(random.nextInt(600), nextEd25519Signature())
                : new VoterAttestation.Aggregate(nextNodeSet(), nextCompressedSignature())));
  }

  public Entry nextCountedEntry() {
    var count =
        new Entry.Decision.Count(
            nextCounter(), nextCounter(), nextCounter(), nextList(0, 2, () -> nextCounter() - 1));
    var decision =
        new Entry.Decision(
            nextDigest(),
            nextElement(List.of(Outcome.values())),
            nextText(),
            nextDigest(),
            random.nextInt(300),
            nextDigest(),
            nextCounter(),
            nextCounter(),
            nextCounter(),
            nextCounter(),
            nextList(0, 1, () -> nextCounter() + 1),
            Optional.of(count));
    return new Entry(nextCounter(), nextDigest(), nextCounter(), nextCounter(), decision);
  }

  public Entry nextConflictEntry() {
    var conflict =
        new Entry.Conflict(
            nextIdentifier(),
            nextCounter(),
            nextElement(List.of(OffenseKind.values())),
            nextElement(List.of(Entry.Conflict.Cause.values())),
            nextCounter(),
            nextDigest());
    return new Entry(nextCounter(), nextDigest(), nextCounter(), nextCounter(), conflict);
  }

  public Snapshot nextNumberedSnapshot() {
    Snapshot base = nextSnapshot();
    int nextVoterNumber = base.nodeCount() + random.nextInt(3);
    return new Snapshot(
        RulesVersion.FOURTH,
        base.epoch(),
        base.members(),
        base.nodes(),
        Optional.of(Charter.DEFAULT),
        new VoterTable(
            random.ints(0, nextVoterNumber).distinct().limit(base.nodeCount()).boxed().toList(),
            nextVoterNumber));
  }

  public Snapshot nextSnapshot() {
    List<MemberInfo> members =
        nextList(1, 3, () -> new MemberInfo(nextIdentifier(), nextEd25519Key()));
    List<NodeInfo> nodes = nextList(4, 6, () -> nextNode(nextElement(members).memberId()));
    return random.nextBoolean()
        ? new Snapshot(nextCounter(), members, nodes)
        : Snapshot.createVersion1(nextCounter(), members, nodes);
  }

  private NodeInfo nextNode(String memberId) {
    return new NodeInfo(
        nextIdentifier(),
        memberId,
        random.nextInt(100, 120),
        nextIdentifier(),
        "node.example:" + random.nextInt(1, 65_536),
        BlsPublicKey.fromBytes(nextBytes(BlsPublicKey.LENGTH)),
        nextCompressedSignature(),
        nextEd25519Key(),
        nextDigest());
  }
}
