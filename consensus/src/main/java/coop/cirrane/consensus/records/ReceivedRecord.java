package coop.cirrane.consensus.records;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A record at a relay or a leader. Its sender answers for its Ed25519 signature. */
class ReceivedRecord {
  /** A signature in a list of this size costs a third of a single one. One forgery voids a list. */
  static final int VERIFICATION_CHUNK_SIZE = 128;

  final SubmittedRecord submitted;
  final int signerIndex;
  final int senderIndex;
  final long receivedMs;
  private boolean isVerified;

  ReceivedRecord(SubmittedRecord submitted, int signerIndex, int senderIndex, long receivedMs) {
    this.submitted = submitted;
    this.signerIndex = signerIndex;
    this.senderIndex = senderIndex;
    this.receivedMs = receivedMs;
  }

  RangeRecord getRecord() {
    return submitted.record();
  }

  boolean isVerified() {
    return isVerified;
  }

  boolean isRelayed() {
    return senderIndex != signerIndex;
  }

  /** Returns whether both hold the same signed record, whatever their BLS signatures. */
  boolean hasSameRecord(ReceivedRecord other) {
    return getRecord().attestation().equals(other.getRecord().attestation())
        && getRecord().equals(other.getRecord());
  }

  /** Returns the valid records, checks each at most once, and ignores the senders of the others. */
  static <T extends ReceivedRecord> List<T> selectValid(EpochContext context, List<T> records) {
    List<T> unverified = records.stream().filter(each -> !each.isVerified()).toList();
    for (List<T> chunk : Lists.partition(unverified, VERIFICATION_CHUNK_SIZE)) {
      if (!verifyAll(context, chunk)) {
        Multimaps.index(chunk, each -> each.senderIndex)
            .asMap()
            .forEach(
                (senderIndex, sent) -> {
                  if (!verifyAll(context, sent)) {
                    context.ignoreNode(senderIndex, "invalid signature on a record");
                  }
                });
      }
    }
    return records.stream().filter(ReceivedRecord::isVerified).toList();
  }

  private static boolean verifyAll(
      EpochContext context, Collection<? extends ReceivedRecord> records) {
    List<ReceivedRecord> checked = new ArrayList<>(records);
    checked.removeIf(each -> context.isIgnored(each.senderIndex));
    boolean isValid =
        RangeRecord.verifyAll(
            context.replica.scheme(),
            context.epoch,
            Lists.transform(checked, ReceivedRecord::getRecord));
    checked.forEach(each -> each.isVerified = isValid);
    return isValid;
  }
}
