package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares a finalization of any epoch with the stored chain. It reads the disk on a worker. */
public final class ChainComparator {
  /**
   * Two verified finalizations that are not on one chain.
   *
   * @param proofs the messages that show the fork to the nodes of both branches
   */
  public record Fork(EpochCertificate own, EpochCertificate other, List<Message> proofs) {}

  private final Ledger ledger;
  private final SignatureScheme scheme;
  private final Head latestHead;

  ChainComparator(Ledger ledger, SignatureScheme scheme, Head latestHead) {
    this.ledger = ledger;
    this.scheme = scheme;
    this.latestHead = latestHead;
  }

  /** Compares by height. The signature is verified only if the headers contradict the chain. */
  Optional<Fork> findFork(Epoch epoch, Message.HeadAnnouncement announcement) {
    Head head = announcement.head();
    return findContradiction(announcement)
        .filter(_ -> announcement.isLinked() && head.verify(scheme, epoch))
        .map(
            proof ->
                new Fork(
                    addEpoch(findHeadAt(head.header().epochView()).orElse(proof.head())),
                    new EpochCertificate(epoch, head.toCertificate()),
                    List.of(proof, announcement)));
  }

  /**
   * Compares by view. Without its header, a finalization above a boundary block contradicts
   * nothing, since it may be that of a tail block.
   */
  Optional<Fork> findFork(Epoch epoch, Certificate finalization) {
    if (!finalization.verify(scheme, epoch)) {
      return Optional.empty();
    }
    EpochView epochView = new EpochView(epoch.number(), finalization.view());
    return findSegmentFrom(epochView)
        .filter(
            segment -> {
              Block block = segment.blocks().getFirst();
              return block.header().epoch() == epoch.number()
                  && block.header().parentView() < finalization.view()
                  && !block.hash().equals(finalization.blockHash());
            })
        .map(Message.HeadAnnouncement::new)
        .or(
            () ->
                ledger
                    .findClosingHead(epoch.number())
                    .filter(
                        head ->
                            head.toCertificate()
                                .statement()
                                .conflictsWith(finalization.statement()))
                    .map(Message.HeadAnnouncement::new))
        .map(
            proof ->
                new Fork(
                    addEpoch(proof.head()),
                    new EpochCertificate(epoch, finalization),
                    List.of(proof)));
  }

  /** Returns the part of the stored chain that excludes the announced blocks. */
  private Optional<Message.HeadAnnouncement> findContradiction(
      Message.HeadAnnouncement announcement) {
    BlockHeader announced = announcement.head().header();
    Head lastHead = ledger.findClosingHead(announced.epoch()).orElse(latestHead);
    if (lastHead.header().excludes(announced)) {
      // The proof at the announced height also convinces the nodes of a shorter branch.
      // Above the closing head it would be of an epoch that those nodes cannot verify.
      return Optional.of(announced)
          .filter(header -> header.height() <= lastHead.header().height())
          .flatMap(this::findRivalBlock)
          .or(() -> Optional.of(new Message.HeadAnnouncement(lastHead)));
    }
    if (announcement.headers().stream().anyMatch(latestHead.header()::excludes)) {
      return Optional.of(new Message.HeadAnnouncement(latestHead));
    }
    return Stream.concat(Stream.of(announced), announcement.headers().reversed().stream())
        .filter(header -> header.height() <= latestHead.header().height())
        .findFirst()
        .flatMap(this::findRivalBlock);
  }

  private Optional<Message.HeadAnnouncement> findRivalBlock(BlockHeader header) {
    return ledger
        .readChain(header.height(), 0)
        .filter(segment -> !segment.blocks().getFirst().hash().equals(header.computeChainHash()))
        .map(Message.HeadAnnouncement::new);
  }

  /** Two finalizations name their common signers only if they are of one view. */
  private Optional<Head> findHeadAt(EpochView epochView) {
    return Stream.concat(
            findSegmentFrom(epochView).map(ChainSegment::head).stream(),
            ledger.findClosingHead(epochView.epoch()).stream())
        .filter(head -> head.header().epochView().equals(epochView))
        .findFirst();
  }

  private Optional<ChainSegment> findSegmentFrom(EpochView epochView) {
    return ledger.findSegmentFrom(epochView, latestHead.header().height());
  }

  private EpochCertificate addEpoch(Head head) {
    return EpochCertificate.fromStoredHead(ledger, head);
  }
}
