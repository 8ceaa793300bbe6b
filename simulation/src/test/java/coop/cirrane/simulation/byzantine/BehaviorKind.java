package coop.cirrane.simulation.byzantine;

import coop.cirrane.simulation.cluster.Behavior;
import java.util.List;

/** The Byzantine behaviors. */
public enum BehaviorKind {
  SILENT,
  SLOW,
  TWINS,
  EQUIVOCATING_LEADER,
  INVALID_BLOCKS,
  CENSORS_SUBMISSIONS,
  CENSORS_RECORDS,
  WITHHOLDING_COLLECTOR,
  WITHHOLDING_RELAY,
  INVALID_SIGNATURES,
  CANCELLING_SIGNATURES,
  REPLAY,
  FALSE_HEIGHT,
  LYING_REPLIES,
  DOUBLE_VOTES,
  CONFLICTING_BALLOTS,
  ASSEMBLES_CERTIFICATES,
  MUTATED_MESSAGES,
  SKIPS_VIEWS,
  STALLS_WINDOWS,
  FORGING_RELAY,
  LIES_ABOUT_STATE,
  ENDS_WINDOWS,
  FALSE_REJOINS,
  FILLS_QUOTAS,
  FRAGMENTS_BALLOTS,
  LARGE_ANCESTORS,
  ADAPTIVE_LEADER,
  DELAYING_LEADER,
  SELECTIVE_LEADER,
  CANCELLING_KEYS,
  COVERT_CONFLICTING_BALLOTS,
  SPLITS_HANDOVERS,
  FORGES_PARTS,
  STALE_ANCHORS,
  COLD_PAGES;

  /** Returns whether the behavior needs the simulated process itself, below no other behavior. */
  public boolean isExclusive() {
    return this == TWINS || this == CANCELLING_SIGNATURES;
  }

  public Behavior createBehavior() {
    return switch (this) {
      case SILENT -> new SilentNode();
      case SLOW -> new SlowNode();
      case TWINS -> new Twin();
      case EQUIVOCATING_LEADER -> new EquivocatingLeader();
      case INVALID_BLOCKS -> new InvalidBlockLeader();
      case CENSORS_SUBMISSIONS -> new CensoringLeader(true);
      case CENSORS_RECORDS -> new CensoringLeader(false);
      case WITHHOLDING_COLLECTOR -> new WithholdingCollector();
      case WITHHOLDING_RELAY -> new WithholdingRelay();
      case INVALID_SIGNATURES -> new InvalidSigner();
      case CANCELLING_SIGNATURES -> new CancellingSigner();
      case REPLAY -> new Replayer();
      case FALSE_HEIGHT -> new FalseHeightClaimer();
      case LYING_REPLIES -> new LyingResponder();
      case DOUBLE_VOTES -> new DoubleVoter();
      case CONFLICTING_BALLOTS -> new BallotEquivocator();
      case ASSEMBLES_CERTIFICATES -> new CertificateAssembler();
      case FORGING_RELAY -> new ForgingRelay();
      case MUTATED_MESSAGES -> new MessageMutator();
      case SKIPS_VIEWS -> new ViewSkippingLeader();
      case STALLS_WINDOWS -> new StallingLeader();
      case LIES_ABOUT_STATE -> new StateLiar();
      case ENDS_WINDOWS -> CombinedBehavior.combine(List.of(new WindowEnder(), new TermObjector()));
      case FALSE_REJOINS -> new FalseRejoiner();
      case FILLS_QUOTAS -> new QuotaFiller();
      case FRAGMENTS_BALLOTS ->
          CombinedBehavior.combine(
              List.of(
                  new BallotFragmenter(),
                  new AdaptiveLeader(_ -> AdaptiveLeader.Strategy.FRAGMENTING)));
      case CANCELLING_KEYS -> new BlocDissenter();
      case COVERT_CONFLICTING_BALLOTS -> new CovertBallotEquivocator();
      case SPLITS_HANDOVERS -> new SplitHandover();
      case FORGES_PARTS -> new PartForger();
      case STALE_ANCHORS -> new StaleAnchorSigner();
      case COLD_PAGES -> new ColdPageVoter();
      case SELECTIVE_LEADER -> new SelectiveLeader();
      case LARGE_ANCESTORS -> new LargeAncestorLeader();
      case ADAPTIVE_LEADER -> new AdaptiveLeader();
      case DELAYING_LEADER -> new AdaptiveLeader(_ -> AdaptiveLeader.Strategy.planLongestDelay());
    };
  }
}
