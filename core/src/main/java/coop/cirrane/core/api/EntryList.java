package coop.cirrane.core.api;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.annotation.JsonIgnore;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of entries in ledger order.
 *
 * @param nextIndex the {@code from} of the next page, or its {@code before} when paging backward;
 *     null at the end of the range, which a read barrier has confirmed where that is the end of the
 *     ledger
 * @param proof null if there are no entries, or if the request names the height whose head proves
 *     them
 * @param provenance set by the client
 */
public record EntryList(
    List<ProvenEntry> entries,
    @Nullable Long nextIndex,
    @Nullable HeadProof proof,
    @JsonIgnore @Nullable Provenance provenance) {

  public EntryList(List<ProvenEntry> entries, @Nullable Long nextIndex, @Nullable HeadProof proof) {
    this(entries, nextIndex, proof, null);
  }

  /**
   * Checks that the ledger of a verified head holds each entry, with its signed proposal or
   * evidence.
   */
  public void checkEntries(SignatureScheme scheme, Digest ledgerId, BlockHeader header) {
    Entry next = null;
    for (ProvenEntry item : entries.reversed()) {
      checkDetails(item);
      Entry entry = item.entry();
      check(
          header.extension().isPresent() || !needsExtension(item),
          "entry %s needs a head of rules version 4 or later",
          entry.index());
      check(
          item.inclusionPath() == null
              ? next != null && next.previousHash().equals(entry.computeHash())
              : MerkleProofs.verifyInclusion(
                  entry.computeHash(),
                  entry.index(),
                  header.ledgerSize(),
                  item.inclusionPath(),
                  header.ledgerRoot()),
          "entry %s is not in the ledger of the head",
          entry.index());
      next = entry;
    }
    // A proposal's ID covers member_key, and not the signature.
    List<SignedProposal> proposals =
        entries.stream().map(ProvenEntry::proposal).filter(Objects::nonNull).toList();
    check(SignedProposal.verifyAll(scheme, ledgerId, proposals), "a member signature is invalid");
  }

  private static boolean needsExtension(ProvenEntry item) {
    return switch (item.entry().content()) {
      case Entry.Decision decision -> decision.count().isPresent();
      case Entry.Offense _ ->
          item.evidence() instanceof Evidence.OfRecords
              || item.evidence() instanceof Evidence.OfContradiction;
      case Entry.Conflict _ -> true;
      case Entry.EpochChange _ -> false;
    };
  }

  private static void checkDetails(ProvenEntry item) {
    Entry.Content content = item.entry().content();
    Digest proposalId = item.proposal() == null ? null : item.proposal().id();
    Digest evidenceHash = item.evidence() == null ? null : item.evidence().computeHash();
    check(
        Objects.equals(
                proposalId,
                content instanceof Entry.Decision decision ? decision.proposalId() : null)
            && Objects.equals(evidenceHash, item.entry().findEvidenceHash().orElse(null)),
        "entry %s does not name its proposal or evidence",
        item.entry().index());
    check(
        item.ballots() == null
            || (content instanceof Entry.Decision decision && item.ballots().matches(decision)),
        "the counted ballots do not give the ballots_hash of entry %s",
        item.entry().index());
  }
}
