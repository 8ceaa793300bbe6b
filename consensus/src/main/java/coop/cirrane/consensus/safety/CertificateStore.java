package coop.cirrane.consensus.safety;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The verified certificates of an epoch above the committed view, and the current view that follows
 * from them: the first view above the highest notarized one that no nullification covers.
 */
public final class CertificateStore {
  private static final int MAX_JUSTIFICATION_COUNT = Message.MAX_CERTIFICATE_COUNT - 4;

  /** A finalization also proves that its block is notarized, so it may stand here. */
  private final NavigableMap<Long, Certificate> notarizations = new TreeMap<>();

  private final NavigableMap<Long, Certificate> finalizations = new TreeMap<>();

  /** By window, the nullification with the lowest view, which covers the most. */
  private final NavigableMap<Long, Certificate> nullifications = new TreeMap<>();

  private long committedView;
  private long currentView;

  public CertificateStore(long committedView) {
    this.committedView = committedView;
    currentView = committedView + 1;
  }

  public long getCurrentView() {
    return currentView;
  }

  public long getCurrentWindow() {
    return Views.getWindow(currentView);
  }

  /** Returns the view of the last block in the ledger. */
  public long getCommittedView() {
    return committedView;
  }

  public long getNotarizedView() {
    return notarizations.isEmpty()
        ? committedView
        : Math.max(committedView, notarizations.lastKey());
  }

  /** Returns the highest view known to be final. Its block may still be missing. */
  public long getFinalizedView() {
    return finalizations.isEmpty()
        ? committedView
        : Math.max(committedView, finalizations.lastKey());
  }

  public Optional<Certificate> findHighestNotarization() {
    return Optional.ofNullable(notarizations.lastEntry()).map(Map.Entry::getValue);
  }

  /** Returns one certificate for each notarized view, from the committed view on. */
  Collection<Certificate> getNotarizations() {
    return notarizations.values();
  }

  public Optional<Certificate> findNotarization(long view) {
    return Optional.ofNullable(notarizations.get(view));
  }

  public Optional<Certificate> findFinalization(long view) {
    return Optional.ofNullable(finalizations.get(view));
  }

  /** Returns the finalizations above the committed view, highest first. */
  public Collection<Certificate> getUncommittedFinalizations() {
    return finalizations.tailMap(committedView, false).descendingMap().values();
  }

  public boolean isNotarized(long view, Digest blockHash) {
    Certificate notarization = notarizations.get(view);
    return notarization != null && notarization.blockHash().equals(blockHash);
  }

  /** Returns the stored certificate that proves at least as much as one for {@code statement}. */
  Optional<Certificate> findEquivalent(Statement statement) {
    return switch (statement.kind()) {
      case PROPOSE -> Optional.empty();
      case NOTARIZE ->
          findNotarization(statement.view())
              .filter(found -> found.blockHash().equals(statement.blockHash()));
      case FINALIZE ->
          findFinalization(statement.view()).filter(found -> found.statement().equals(statement));
      case NULLIFY ->
          Optional.ofNullable(nullifications.get(statement.window()))
              .filter(found -> found.view() <= statement.view());
    };
  }

  public boolean isNeeded(Statement statement) {
    return statement.view() > committedView && findEquivalent(statement).isEmpty();
  }

  /** Adds a verified certificate. */
  public void add(Certificate certificate) {
    if (certificate.kind() == VoteKind.NULLIFY) {
      nullifications.merge(
          certificate.statement().window(),
          certificate,
          (old, added) -> added.view() < old.view() ? added : old);
    } else if (certificate.kind() == VoteKind.FINALIZE) {
      finalizations.put(certificate.view(), certificate);
      notarizations.put(certificate.view(), certificate);
    } else {
      notarizations.putIfAbsent(certificate.view(), certificate);
    }
    updateCurrentView();
  }

  public void onCommitted(long view) {
    committedView = view;
    notarizations.headMap(view).clear();
    finalizations.headMap(view).clear();
    nullifications.headMap(Views.getWindow(view)).clear();
    updateCurrentView();
  }

  /** Returns whether nullifications cover every view between the two. */
  public boolean isGapNullified(long parentView, long view) {
    return findFirstUncoveredView(parentView) >= view;
  }

  /** Returns the first view above {@code parentView} that no nullification covers. */
  public long findFirstUncoveredView(long parentView) {
    return skipNullifiedViews(parentView + 1);
  }

  /** Returns whether a nullification shows that other nodes have passed the current window. */
  public boolean isMissingCertificates() {
    return nullifications.higherKey(getCurrentWindow()) != null;
  }

  /**
   * Returns what brings a node to the current view, provided that it has the earlier
   * nullifications.
   */
  public List<Certificate> getHighestCertificates() {
    Set<Certificate> certificates = new LinkedHashSet<>();
    Optional.ofNullable(finalizations.lastEntry())
        .ifPresent(entry -> certificates.add(entry.getValue()));
    findHighestNotarization().ifPresent(certificates::add);
    Optional.ofNullable(nullifications.lastEntry())
        .filter(entry -> entry.getKey() >= Views.getWindow(getNotarizedView() + 1))
        .ifPresent(entry -> certificates.add(entry.getValue()));
    return List.copyOf(certificates);
  }

  /**
   * Returns the certificates that travel with a block: those for the parent of a window's first,
   * and otherwise the highest notarization, which a zone's collectors may have withheld. A first
   * block also gets the finalization that has continued its leader's term.
   */
  public List<Certificate> getJustification(BlockHeader header) {
    return Views.isWindowStart(header.view())
        ? Stream.concat(
                Stream.ofNullable(finalizations.lastEntry())
                    .filter(entry -> Terms.isRenewalView(entry.getKey()))
                    .map(Map.Entry::getValue),
                getJustification(header.parentView()).stream())
            .distinct()
            .toList()
        : findHighestNotarization().stream().toList();
  }

  /** Returns the notarization of {@code parentView} and the first of the later nullifications. */
  private List<Certificate> getJustification(long parentView) {
    return Stream.concat(
            findNotarization(parentView).stream(),
            nullifications.tailMap(Views.getWindow(parentView + 1)).values().stream()
                .limit(MAX_JUSTIFICATION_COUNT))
        .toList();
  }

  /**
   * Returns the highest certificates, and as many of those that bear on the views from {@code
   * fromView} on as a message holds. A request from the last view that they cover gets the next.
   */
  public List<Certificate> getCertificatesFrom(long fromView) {
    return Stream.concat(getJustification(fromView).stream(), getHighestCertificates().stream())
        .distinct()
        .toList();
  }

  private void updateCurrentView() {
    currentView = skipNullifiedViews(Math.max(currentView, getNotarizedView() + 1));
  }

  private long skipNullifiedViews(long startView) {
    long view = startView;
    for (Certificate nullification : nullifications.tailMap(Views.getWindow(view)).values()) {
      if (nullification.view() > view) {
        break;
      }
      view = Views.getFirstView(Views.getWindow(view) + 1);
    }
    return view;
  }
}
