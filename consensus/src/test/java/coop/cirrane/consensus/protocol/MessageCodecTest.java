package coop.cirrane.consensus.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.consensus.protocol.Message.BarrierQuery;
import coop.cirrane.consensus.protocol.Message.BarrierReply;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.BlockRequest;
import coop.cirrane.consensus.protocol.Message.CertificateRequest;
import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.ChainRequest;
import coop.cirrane.consensus.protocol.Message.ChainResponse;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.protocol.Message.RelayAck;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.MarkStale;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RandomRanges;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final int SEED_COUNT = 50;
  private static final int MUTATIONS_PER_VALUE = 60;

  @Test
  void everyMessageRoundTripsAndRejectsNonCanonicalBytes() {
    assertCodec(Message.class, MessageCodecTest::createMessages, Message::read);
  }

  @Test
  void everyJournalRecordRoundTripsAndRejectsNonCanonicalBytes() {
    assertCodec(
        JournalRecord.class,
        values ->
            List.of(
                new JournalRecord.Floor(createEpochView(values)),
                new JournalRecord.SignedVote(
                    values.nextCounter(),
                    values.nextCertificate().statement(),
                    createCertificates(values).stream().findFirst()),
                new JournalRecord.Stale()),
        JournalRecord::read);
  }

  @Test
  void everySigningRequestRoundTripsAndRejectsNonCanonicalBytes() {
    assertCodec(
        SigningRequest.class,
        values -> {
          EpochId epochId =
              new EpochId(values.nextDigest(), values.nextCounter(), values.nextDigest());
          return List.of(
              new SignVote(
                  epochId,
                  values.nextCertificate().statement(),
                  createCertificates(values).stream().findFirst()),
              new RaiseFloor(createEpochView(values)),
              new SigningRequest.SignStreamKey(epochId, values.nextEd25519Key()),
              new MarkStale(),
              new SigningRequest.ForceVoting(EpochView.FIRST));
        },
        SigningRequest::read);
  }

  @Test
  void refusesTooManyCertificates() {
    Certificate certificate = new RandomValues(new Random(1)).nextCertificate();
    byte[] bytes =
        new Certificates(0, Collections.nCopies(Message.MAX_CERTIFICATE_COUNT + 1, certificate))
            .encode();
    assertThrows(DecodingException.class, () -> ByteReader.decode(bytes, Message::read));
  }

  @Test
  void refusesAnEscalationOfAnAggregate() {
    RandomValues values = new RandomValues(new Random(1));
    RangeRecord record =
        new RangeRecord(
            new Anchor(1, values.nextDigest()),
            new RandomRanges(values.random()).nextChoices(),
            new VoterAttestation.Aggregate(
                NodeSet.of(4, IntStream.of(3)),
                BlsSignature.fromBytes(values.nextBytes(BlsSignature.COMPRESSED_LENGTH))));
    // The last byte of an empty escalation is its count of records.
    byte[] empty = new Message.InputEscalation(0, Inputs.NONE).encode();
    Encodable escalation =
        writer ->
            writer.writeFixed(Arrays.copyOf(empty, empty.length - 1)).writeList(List.of(record));
    DecodingException error =
        assertThrows(
            DecodingException.class, () -> ByteReader.decode(escalation.encode(), Message::read));
    assertEquals("records must have one signer, got an aggregate", error.getMessage());
  }

  private static <T extends Encodable> void assertCodec(
      Class<T> sealedType,
      Function<RandomValues, List<T>> createValues,
      Function<ByteReader, T> read) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<T> values = createValues.apply(new RandomValues(random));
      assertEquals(
          streamLeafTypes(sealedType).collect(Collectors.toSet()),
          values.stream().map(Object::getClass).collect(Collectors.toSet()));
      for (T value : values) {
        CodecAssertions.assertRoundTrip(value, read, random);
        CodecAssertions.assertMutationsAreRejectedOrCanonical(
            value, read, random, MUTATIONS_PER_VALUE);
      }
    }
  }

  private static List<Message> createMessages(RandomValues values) {
    long epoch = values.nextCounter();
    long number = values.nextCounter();
    boolean isPresent = values.random().nextBoolean();
    Statement statement = values.nextCertificate().statement();
    BlsSignature signature =
        BlsSignature.fromBytes(values.nextBytes(BlsSignature.UNCOMPRESSED_LENGTH));
    List<Certificate> certificates = createCertificates(values);

    List<SignedClaim> claims = values.nextList(0, 2, () -> values.nextEvidence().first());
    RandomRanges ranges = new RandomRanges(values.random());
    RangeRecord record =
        new RangeRecord(
            new Anchor(1, values.nextDigest()),
            ranges.nextChoices(),
            new VoterAttestation.Single(7, values.nextEd25519Signature()));
    return List.of(
        new BlockProposal(epoch, values.nextSignedBlock(), certificates),
        new BlockProposal(epoch, values.nextSignedBlock(), certificates, 1),
        new Message.BlockAnnouncement(epoch, number, values.nextDigest(), certificates),
        new Message.Part(
            epoch,
            new BlockPart(
                new PartId(statement.view(), 3),
                values.nextBytes(20),
                new StreamKey(values.nextEd25519Key(), values.nextEd25519Signature()),
                values.nextEd25519Signature()),
            certificates,
            isPresent ? 1 : -1),
        new Message.PartRequest(epoch, number, List.of(new PartId(statement.view(), 0))),
        new RelayAck(epoch, number),
        new Vote(epoch, statement, signature),
        new Certificates(epoch, certificates),
        new Message.Records(
            epoch,
            isPresent,
            List.of(new SubmittedRecord(record, Optional.of(signature).filter(_ -> isPresent)))),
        new Message.InputSubmission(
            epoch,
            new Inputs(
                values.nextList(0, 2, values::nextProposal),
                values.nextList(0, 2, values::nextWithdrawal),
                values.nextList(0, 2, values::nextRecordEvidence),
                values.nextList(0, 1, ranges::nextFence),
                List.of())),
        new Message.InputEscalation(epoch, Inputs.ofRecord(record)),
        new Message.Consent(epoch, signature),
        new Message.Decline(epoch, number),
        new Message.Objection(epoch, number),
        new Message.ClockQuery(epoch, number),
        new Message.ClockReply(epoch, number, values.nextCounter(), 50, 70),
        new Status(epoch, number, certificates, Optional.of(statement).filter(_ -> isPresent)),
        new BlockRequest(epoch, values.nextDigest()),
        new CertificateRequest(epoch, number),
        new ChainRequest(epoch, number, 1 + (int) (number & 511)),
        new Message.HeadAnnouncement(
            epoch, values.nextSegment().listHeaders(), values.nextSegment().head()),
        new ChainResponse(epoch, Optional.of(values.nextSegment()).filter(_ -> isPresent)),
        new BarrierQuery(epoch, number),
        new BarrierReply(epoch, number, certificates.stream().findFirst()),
        new RecoveryQuery(epoch, number, isPresent),
        new RecoveryReply(epoch, number, isPresent, number, certificates, claims),
        new Message.ForwardedVotes(
            epoch,
            claims.stream()
                .filter(SignedClaim.OfVote.class::isInstance)
                .map(SignedClaim.OfVote.class::cast)
                .toList()));
  }

  private static List<Certificate> createCertificates(RandomValues values) {
    return values.nextList(0, 2, values::nextCertificate);
  }

  private static EpochView createEpochView(RandomValues values) {
    return new EpochView(values.nextCounter(), values.nextCounter());
  }

  private static Stream<Class<?>> streamLeafTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(MessageCodecTest::streamLeafTypes)
        : Stream.of(type);
  }
}
