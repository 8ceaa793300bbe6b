package coop.cirrane.consensus;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The sheets that this node holds and the chain has not recorded. A leader turns them into ballot
 * records. Any holder compares them with the chain, and passes on those that stay unrecorded.
 */
final class SheetPool {

  private static final int MAX_SHEETS_PER_SIGNER = 64;
  private static final long FORWARD_AFTER_MS = 2_000;
  private static final long RETENTION_MS = 5_000;

  private static final class HeldSheet {
    final int signerIndex;
    final Sheet sheet;
    final Optional<BlsSignature> blsSignature;
    final Attestation.Single single;
    final long receivedMs;
    boolean isSingleVerified;
    boolean isForwarded;

    HeldSheet(
        Sheet sheet,
        Optional<BlsSignature> blsSignature,
        Attestation.Single single,
        long receivedMs) {
      this.signerIndex = single.signerIndex();
      this.sheet = sheet;
      this.blsSignature = blsSignature;
      this.single = single;
      this.receivedMs = receivedMs;
    }
  }

  private static final class BatchSheets {
    final Map<Integer, HeldSheet> sheetsBySigner = new LinkedHashMap<>();
    final Set<ChoiceVector> seenChoices = new HashSet<>();
  }

  private final EpochContext context;
  private final BiConsumer<SignedClaim, SignedClaim> onConflict;
  private final Map<Digest, BatchSheets> batches = new LinkedHashMap<>();
  private final int[] sheetCounts;

  SheetPool(EpochContext context, BiConsumer<SignedClaim, SignedClaim> onConflict) {
    this.context = context;
    this.onConflict = onConflict;
    sheetCounts = new int[context.getNodeCount()];
  }

  boolean hasSheets(LedgerState tip) {
    return batches.keySet().stream()
        .anyMatch(openingHash -> tip.findBatch(openingHash).isPresent());
  }

  /**
   * Adds the sender's own sheet. A leader checks an unshared one now, rather than while it builds a
   * block.
   */
  void onSheet(int senderIndex, Message.SheetVote vote, boolean isLeader) {
    HeldSheet held =
        new HeldSheet(
            vote.sheet(),
            Optional.of(vote.blsSignature()),
            new Attestation.Single(senderIndex, vote.ed25519Signature()),
            context.getNowMs());
    if (add(held) && isLeader) {
      Set<ChoiceVector> seenChoices =
          requireNonNull(batches.get(held.sheet.openingHash())).seenChoices;
      if (seenChoices.size() < context.getNodeCount() && seenChoices.add(held.sheet.choices())) {
        verifySingle(held);
      }
    }
  }

  /** Adds a sheet that another node passed on. Requires a verified signature. */
  void onForwardedSheet(Sheet sheet, Attestation.Single single) {
    HeldSheet held = new HeldSheet(sheet, Optional.empty(), single, context.getNowMs());
    held.isSingleVerified = true;
    held.isForwarded = !context.isOpen();
    add(held);
  }

  /** Returns the verified sheets of one node that this node holds. */
  List<SignedClaim> findSheets(int signerIndex, int maxCount) {
    return batches.values().stream()
        .flatMap(sheets -> Stream.ofNullable(sheets.sheetsBySigner.get(signerIndex)))
        .filter(this::verifySingle)
        .limit(maxCount)
        .map(this::toClaim)
        .toList();
  }

  private boolean add(HeldSheet held) {
    if (sheetCounts[held.signerIndex] >= MAX_SHEETS_PER_SIGNER) {
      return false;
    }
    Map<Integer, HeldSheet> sheetsBySigner =
        batches.computeIfAbsent(held.sheet.openingHash(), _ -> new BatchSheets()).sheetsBySigner;
    HeldSheet earlier = sheetsBySigner.get(held.signerIndex);
    if (earlier == null) {
      sheetCounts[held.signerIndex]++;
    } else if (earlier.sheet.conflictsWith(held.sheet)) {
      onConflict.accept(toClaim(earlier), toClaim(held));
      return false;
    } else if (earlier.sheet.choices().countBallots() >= held.sheet.choices().countBallots()) {
      return false; // An honest node's later sheet repeats its earlier choices.
    }
    sheetsBySigner.put(held.signerIndex, held);
    return true;
  }

  /**
   * Moves the sheets for the batches of {@code tip} into a block, and returns whether it took any.
   */
  boolean takeSheets(BlockBuilder builder, LedgerState tip) {
    boolean hasAdded = false;
    for (Digest openingHash : List.copyOf(batches.keySet())) {
      Batch batch = tip.findBatch(openingHash).orElse(null);
      if (batch == null) {
        continue;
      }
      Map<ChoiceVector, List<HeldSheet>> groups = new LinkedHashMap<>();
      for (HeldSheet held : requireNonNull(batches.remove(openingHash)).sheetsBySigner.values()) {
        sheetCounts[held.signerIndex]--;
        if (addsBallots(held, batch)) {
          groups.computeIfAbsent(held.sheet.choices(), _ -> new ArrayList<>()).add(held);
        }
      }
      for (List<HeldSheet> group : groups.values()) {
        for (BallotRecord record : createRecords(group)) {
          hasAdded |= builder.addBallots(openingHash, record);
        }
      }
    }
    return hasAdded;
  }

  /** Drops what the chain has recorded or cannot record, and returns the overdue sheets. */
  List<SignedClaim> sweep(LedgerState finalized) {
    List<SignedClaim> overdue = new ArrayList<>();
    batches.forEach(
        (openingHash, sheets) -> {
          Optional<Batch> batch = finalized.findBatch(openingHash);
          sheets
              .sheetsBySigner
              .values()
              .removeIf(
                  held -> {
                    long ageMs = context.getNowMs() - held.receivedMs;
                    if ((batch.isPresent() && !addsBallots(held, batch.get()))
                        || ageMs > RETENTION_MS) {
                      sheetCounts[held.signerIndex]--;
                      return true;
                    }
                    if (batch.isPresent()
                        && ageMs > FORWARD_AFTER_MS
                        && overdue.size() < Message.MAX_CLAIM_COUNT
                        && verifySingle(held)) {
                      overdue.add(toClaim(held));
                    }
                    return false;
                  });
        });
    batches.values().removeIf(sheets -> sheets.sheetsBySigner.isEmpty());
    return overdue;
  }

  /** Returns some of the sheets that the epoch's end left unrecorded, each one once. */
  List<SignedClaim> takeUnforwardedSheets() {
    List<HeldSheet> due =
        batches.values().stream()
            .flatMap(sheets -> sheets.sheetsBySigner.values().stream())
            .filter(held -> !held.isForwarded)
            .limit(Message.MAX_CLAIM_COUNT)
            .toList();
    due.forEach(held -> held.isForwarded = true);
    return due.stream().filter(this::verifySingle).map(this::toClaim).toList();
  }

  /**
   * Returns whether the sheet fills a position in {@code batch}, and reports a conflict with it.
   */
  private boolean addsBallots(HeldSheet held, Batch batch) {
    ChoiceVector recorded = batch.getRecordedChoices(held.signerIndex);
    ChoiceVector choices = held.sheet.choices();
    if (recorded.conflictsWith(choices)) {
      batch.getRecords().stream()
          .filter(
              record ->
                  record.attestation().hasSigner(held.signerIndex)
                      && record.choices().conflictsWith(choices))
          .findFirst()
          .ifPresent(
              record ->
                  onConflict.accept(
                      new SignedClaim.OfSheet(
                          new Sheet(batch.openingHash(), record.choices()), record.attestation()),
                      toClaim(held)));
      return false;
    }
    return recorded.size() == choices.size() && !recorded.fillBlanks(choices).equals(recorded);
  }

  /** If the aggregate is invalid, the Ed25519 signatures cost less to check than a bisection. */
  private List<BallotRecord> createRecords(List<HeldSheet> group) {
    Sheet sheet = group.getFirst().sheet;
    List<BallotRecord> records = new ArrayList<>();
    List<HeldSheet> singles = group;
    if (group.size() >= context.environment.config().minBallotGroupSize()) {
      SignatureScheme scheme = context.environment.scheme();
      List<HeldSheet> members =
          group.stream()
              .filter(held -> held.blsSignature.isPresent() && !context.isIgnored(held.signerIndex))
              .toList();
      NodeSet signers =
          NodeSet.of(context.getNodeCount(), members.stream().mapToInt(held -> held.signerIndex));
      Optional<BallotRecord> aggregate =
          members.isEmpty()
              ? Optional.empty()
              : scheme
                  .aggregate(Lists.transform(members, held -> held.blsSignature.orElseThrow()))
                  .map(
                      sum ->
                          new BallotRecord(
                              sheet.choices(), new Attestation.Aggregate(signers, sum)))
                  .filter(record -> record.verify(scheme, context.epoch, sheet.openingHash()));
      if (aggregate.isPresent()) {
        records.add(aggregate.get());
        singles = group.stream().filter(held -> !signers.contains(held.signerIndex)).toList();
      }
    }
    for (HeldSheet held : singles) {
      if (verifySingle(held)) {
        records.add(new BallotRecord(sheet.choices(), held.single));
      }
    }
    return records;
  }

  private boolean verifySingle(HeldSheet held) {
    if (!held.isSingleVerified && !context.isIgnored(held.signerIndex)) {
      held.isSingleVerified =
          new SignedClaim.OfSheet(held.sheet, held.single)
              .verify(context.environment.scheme(), context.epoch);
      if (!held.isSingleVerified) {
        context.ignoreNode(held.signerIndex, "invalid signature on a sheet");
      }
    }
    return held.isSingleVerified;
  }

  private SignedClaim toClaim(HeldSheet held) {
    return new SignedClaim.OfSheet(
        held.sheet,
        verifySingle(held)
            ? held.single
            : context.toAttestation(held.signerIndex, held.blsSignature.orElseThrow()));
  }
}
