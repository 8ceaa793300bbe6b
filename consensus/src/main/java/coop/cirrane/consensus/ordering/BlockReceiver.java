package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.dissemination.Relay;
import coop.cirrane.consensus.evidence.OffenseDetector;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.sync.BlockBudget;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Views;

/**
 * Checks that a received block is from its leader, relays it if assigned, and admits it to the
 * tree.
 */
public final class BlockReceiver {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final BlockFetcher fetcher;
  private final BlockBudget budget;
  private final Relay relay;
  private final OffenseDetector detector;

  public BlockReceiver(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      BlockFetcher fetcher,
      Relay relay,
      OffenseDetector detector) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.fetcher = fetcher;
    budget = new BlockBudget(certificates, tree);
    this.relay = relay;
    this.detector = detector;
  }

  /** Requires that the certificates of {@code proposal} have been added or queued. */
  public void onBlock(int senderIndex, Message.BlockProposal proposal) {
    SignedBlock signed = proposal.block();
    BlockHeader header = signed.block().header();
    long window = Views.getWindow(header.view());
    PendingBlock known = tree.find(signed.block().hash());
    if (known != null) {
      relay.onDuplicate(senderIndex, proposal, known.signed);
    }
    if (known != null || header.view() <= certificates.getCommittedView()) {
      return;
    }
    if (!VotingRules.isSignedByLeader(
        signed, context.epoch, context.schedule, context.replica.scheme())) {
      onUnexpectedBlock(senderIndex, signed);
      return;
    }
    if (window <= certificates.getCurrentWindow() + 1) {
      detector.addProposal(header.leaderIndex(), signed.toClaim());
    }
    if (isAdmissible(signed.block())) {
      relay.onNewBlock(senderIndex, proposal, fetcher.isRequested(signed.block().hash()));
      addBlock(senderIndex, signed);
    }
  }

  /**
   * Honest nodes can expect different leaders while one lacks a finalization, so only an invalid
   * signature is the sender's fault.
   */
  private void onUnexpectedBlock(int senderIndex, SignedBlock signed) {
    Block block = signed.block();
    if (block.header().epoch() != context.getEpochNumber()
        || !signed.toClaim().verify(context.replica.scheme(), context.epoch)) {
      context.ignoreNode(
          senderIndex, "the block at view " + block.view() + " is not signed by its leader");
      return;
    }
    // This node's vote may be needed. Any node can waste it this way, which is no worse than none.
    long window = certificates.getCurrentWindow();
    Terms terms = context.schedule.getTerms();
    boolean isAdopted =
        Views.getWindow(block.view()) == window
            && terms.isLeaderGuessed(window)
            && !tree.hasBlockAt(Views.getFirstView(window));
    if (isAdopted) {
      terms.assignLeader(terms.getTermWindow(window), block.header().leaderIndex());
    }
    if ((isAdopted || fetcher.isRequested(block.hash())) && budget.hasSpace(block)) {
      addBlock(senderIndex, signed);
    }
  }

  /** Requires an uncommitted block that the tree lacks, with its leader's verified signature. */
  public void onAssembledBlock(int senderIndex, SignedBlock signed) {
    if (isAdmissible(signed.block())) {
      relay.onLocalBlock(signed);
      addBlock(senderIndex, signed);
    }
  }

  private boolean isAdmissible(Block block) {
    long view = block.view();
    boolean isExpected =
        relay.isWithinLead(view)
            && !tree.hasBlockAt(view)
            && (Views.getWindow(view) >= certificates.getCurrentWindow()
                || view <= certificates.getNotarizedView());
    return (isExpected || fetcher.isRequested(block.hash())) && budget.hasSpace(block);
  }

  private void addBlock(int senderIndex, SignedBlock signed) {
    BlockHeader header = signed.block().header();
    pacemaker.onHeartbeat(header.leaderIndex());
    PendingBlock pending = PendingBlock.createReceived(signed);
    tree.add(pending);
    context.replica.listener().onBlockReceived(header);
    budget.evictExcessBlocks();
    fetcher.onBlockReceived(senderIndex, pending);
  }
}
