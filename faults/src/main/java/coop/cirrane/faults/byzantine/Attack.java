package coop.cirrane.faults.byzantine;

import coop.cirrane.simulation.byzantine.AdaptiveLeader;
import coop.cirrane.simulation.byzantine.BallotFragmenter;
import coop.cirrane.simulation.byzantine.CensoringLeader;
import coop.cirrane.simulation.byzantine.CertificateAssembler;
import coop.cirrane.simulation.byzantine.CombinedBehavior;
import coop.cirrane.simulation.byzantine.DoubleVoter;
import coop.cirrane.simulation.byzantine.EquivocatingLeader;
import coop.cirrane.simulation.byzantine.FalseRejoiner;
import coop.cirrane.simulation.byzantine.ForgingRelay;
import coop.cirrane.simulation.byzantine.InvalidBlockLeader;
import coop.cirrane.simulation.byzantine.LargeAncestorLeader;
import coop.cirrane.simulation.byzantine.LyingResponder;
import coop.cirrane.simulation.byzantine.MessageMutator;
import coop.cirrane.simulation.byzantine.QuotaFiller;
import coop.cirrane.simulation.byzantine.Replayer;
import coop.cirrane.simulation.byzantine.StateLiar;
import coop.cirrane.simulation.byzantine.TermObjector;
import coop.cirrane.simulation.byzantine.ViewSkippingLeader;
import coop.cirrane.simulation.byzantine.WindowEnder;
import coop.cirrane.simulation.byzantine.WithholdingCollector;
import coop.cirrane.simulation.byzantine.WithholdingRelay;
import coop.cirrane.simulation.cluster.Behavior;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stacks of the simulator's behaviors that a real process can run. Each also objects to terms. */
public enum Attack {
  DELAYING_LEADER(() -> new AdaptiveLeader(_ -> AdaptiveLeader.Strategy.planLongestDelay())),
  ADAPTIVE_LEADER(AdaptiveLeader::new, WindowEnder::new, StateLiar::new),
  CENSORING_LEADER(() -> new CensoringLeader(true), FalseRejoiner::new),
  EQUIVOCATING_LEADER(EquivocatingLeader::new, DoubleVoter::new),
  INVALID_BLOCKS(InvalidBlockLeader::new),
  SKIPS_VIEWS(ViewSkippingLeader::new, CertificateAssembler::new),
  LARGE_ANCESTORS(AdaptiveLeader::new, LargeAncestorLeader::new),
  FILLS_QUOTAS(QuotaFiller::new),
  FRAGMENTS_BALLOTS(BallotFragmenter::new),
  WITHHOLDING_RELAY(WithholdingRelay::new, WithholdingCollector::new),
  FORGING_RELAY(ForgingRelay::new, LyingResponder::new),
  MUTATED_MESSAGES(MessageMutator::new, Replayer::new);

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Supplier<Behavior>> factories;

  @SafeVarargs
  @SuppressWarnings("varargs")
  Attack(Supplier<Behavior>... factories) {
    this.factories = List.of(factories);
  }

  Behavior createBehavior() {
    return CombinedBehavior.combine(
        Stream.concat(factories.stream().map(Supplier::get), Stream.of(new TermObjector()))
            .toList());
  }
}
