package coop.cirrane.node.runtime;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Rejection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes each result of the replica to several listeners, in the order of their addition. */
public final class ListenerList implements ReplicaListener {
  private final List<ReplicaListener> listeners = new CopyOnWriteArrayList<>();

  public void add(ReplicaListener listener) {
    listeners.add(listener);
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    listeners.forEach(listener -> listener.onCommitted(block, head));
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    listeners.forEach(listener -> listener.onEpochStarted(epoch));
  }

  @Override
  public void onUnsupportedRules(Epoch epoch) {
    listeners.forEach(listener -> listener.onUnsupportedRules(epoch));
  }

  @Override
  public void onProposalDropped(Digest proposalId, Rejection rejection) {
    listeners.forEach(listener -> listener.onProposalDropped(proposalId, rejection));
  }

  @Override
  public void onEvent(String description) {
    listeners.forEach(listener -> listener.onEvent(description));
  }

  @Override
  public void onRecoveryDelayed(String description) {
    listeners.forEach(listener -> listener.onRecoveryDelayed(description));
  }

  @Override
  public void onFork(EpochCertificate first, EpochCertificate second) {
    listeners.forEach(listener -> listener.onFork(first, second));
  }

  @Override
  public void onRetiredFork(EpochCertificate own, EpochCertificate other) {
    listeners.forEach(listener -> listener.onRetiredFork(own, other));
  }

  @Override
  public void onProposalAccepted(Digest proposalId) {
    listeners.forEach(listener -> listener.onProposalAccepted(proposalId));
  }

  @Override
  public void onBlockReceived(BlockHeader header) {
    listeners.forEach(listener -> listener.onBlockReceived(header));
  }

  @Override
  public void onBlockStage(long view, BlockStage stage) {
    listeners.forEach(listener -> listener.onBlockStage(view, stage));
  }

  @Override
  public void onNullifyVote(long window, String reason) {
    listeners.forEach(listener -> listener.onNullifyVote(window, reason));
  }

  @Override
  public void onHandover() {
    listeners.forEach(ReplicaListener::onHandover);
  }

  @Override
  public void onWindowNullified(long window) {
    listeners.forEach(listener -> listener.onWindowNullified(window));
  }
}
