package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.Batch;

/** A sheet that waits for a block, with both of its signatures. */
final class PooledSheet {
  final int signerIndex;
  final Sheet sheet;
  final BlsSignature blsSignature;
  final Attestation.Single single;
  final long receivedMs;
  boolean isSingleVerified;
  boolean isVerifying;

  /** A relay may have forged it, so an invalid signature says nothing about the signer. */
  boolean isRelayed;

  PooledSheet(Sheet sheet, BlsSignature blsSignature, Attestation.Single single, long receivedMs) {
    this.signerIndex = single.signerIndex();
    this.sheet = sheet;
    this.blsSignature = blsSignature;
    this.single = single;
    this.receivedMs = receivedMs;
  }

  /** Returns whether the sheet fills a position in {@code batch} and contradicts none. */
  boolean addsBallots(Batch batch) {
    ChoiceVector recorded = batch.getRecordedChoices(signerIndex);
    ChoiceVector choices = sheet.choices();
    return recorded.size() == choices.size()
        && !recorded.conflictsWith(choices)
        && choices.fillsBlankOf(recorded);
  }

  /** Uses no mutable state, so a worker may call it. */
  boolean hasValidSingle(EpochContext context) {
    return new SignedClaim.OfSheet(sheet, single).verify(context.replica.scheme(), context.epoch);
  }

  /** Checks the Ed25519 signature once, and ignores a signer that sent an invalid one itself. */
  boolean verifySingle(EpochContext context) {
    if (!isSingleVerified && !context.isIgnored(signerIndex)) {
      isSingleVerified = hasValidSingle(context);
      if (!isSingleVerified && !isRelayed) {
        context.ignoreNode(signerIndex, "invalid signature on a sheet");
      }
    }
    return isSingleVerified;
  }
}
