package coop.cirrane.node.policy.rules;

import com.google.common.collect.Lists;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.governance.Dominance;
import coop.cirrane.ledger.governance.GovernedValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A compiled policy file. For each change, the first rule whose condition holds decides. Immutable.
 */
public final class RuleSet {
  /** Files of this version predate effective times and charter changes. */
  static final int FIRST_VERSION = 1;

  private static final Verdict EFFECTIVE_TIME =
      Verdict.createManual("the proposal has an effective time, which a version 1 policy predates");
  private static final Verdict CHARTER_CHANGE =
      Verdict.createManual("the proposal is a charter_change, which a version 1 policy predates");
  private static final Verdict FUTURE_VERSION =
      Verdict.createManual("the webhook cannot see the version that expected_version names");
  private static final Verdict STATE_AFTER_OUTCOME =
      Verdict.createManual("the vote would depend on the state after the proposal's outcome");
  private static final Verdict RESERVED_AFTER_OUTCOME =
      new Verdict(Action.BOARD, STATE_AFTER_OUTCOME.reason(), false);
  private static final Verdict INEXACT_NUMBER =
      Verdict.createManual("the vote depends on digits that a double cannot hold");
  private static final Verdict MANY_INEXACT_NUMBERS =
      Verdict.createManual(
          "the rules read more than "
              + JsonValues.MAX_INEXACT_COUNT
              + " numbers that a double cannot hold");

  private final Settings settings;
  private final int version;
  private final List<Rule> rules;
  private final Verdict defaultVerdict;
  private final Optional<WebhookEndpoint> webhook;

  /** The rules that name a type which the ledger lacks and the file does not expect. */
  private final List<UnknownType> unknownTypes;

  /** The index of the last rule that reserves for the board, or -1. The default follows all. */
  private final int lastBoardIndex;

  record Rule(String name, Condition condition, Verdict verdict) {}

  /** What a file holds besides its rules. {@code hash} is the SHA-256 of its bytes. */
  record Settings(
      int version,
      Optional<WebhookEndpoint> webhook,
      Optional<Board> board,
      Optional<NotificationSettings> notifications,
      List<String> expectedTypes,
      Optional<Digest> hash) {}

  /** A literal of a rule that matches no type. */
  public record UnknownType(String rule, String type) {}

  /**
   * The verdict on one change.
   *
   * @param yesObstacle if the action is webhook, what makes its yes a manual ballot
   */
  public record ChangeVerdict(Verdict verdict, Optional<Verdict> yesObstacle) {}

  RuleSet(
      Settings settings, List<Rule> rules, Verdict defaultVerdict, List<UnknownType> unknownTypes) {
    this.settings = settings;
    this.rules = List.copyOf(rules);
    this.defaultVerdict = defaultVerdict;
    this.unknownTypes = List.copyOf(unknownTypes);
    version = settings.version;
    webhook = settings.webhook;
    lastBoardIndex =
        defaultVerdict.action() == Action.BOARD
            ? rules.size()
            : Lists.transform(rules, rule -> rule.verdict.action()).lastIndexOf(Action.BOARD);
  }

  /** Returns the substitute for an absent or invalid policy, which casts no ballot. */
  public static RuleSet createManual(String reason, boolean isError) {
    return new RuleSet(
        new Settings(
            PolicyFile.VERSION,
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            Optional.empty()),
        List.of(),
        new Verdict(Action.MANUAL, reason, isError, isError),
        List.of());
  }

  /**
   * Returns these rules for a ledger with {@code ledgerTypes}. A misspelled type sends its
   * proposals to the default, or to the rule that negates it, so those then cast no yes.
   */
  public RuleSet bindTypes(Collection<String> ledgerTypes) {
    List<String> types = new ArrayList<>(settings.expectedTypes);
    types.addAll(ledgerTypes);
    List<UnknownType> unknown = new ArrayList<>();
    List<Rule> boundRules = new ArrayList<>();
    for (Rule rule : rules) {
      Verdict verdict = rule.verdict;
      for (TypeReference reference : rule.condition.listTypeReferences()) {
        if (types.stream().noneMatch(reference::matchesType)) {
          unknown.add(new UnknownType(rule.name, reference.literal()));
          verdict = reference.isNegated() ? withholdYes(verdict, unknown.getLast()) : verdict;
        }
      }
      boundRules.add(new Rule(rule.name, rule.condition, verdict));
    }
    findNotifications().stream()
        .flatMap(section -> section.selection().types().stream().sorted())
        .filter(type -> !types.contains(type))
        .forEach(type -> unknown.add(new UnknownType("notifications.types", type)));
    return unknown.isEmpty()
        ? this
        : new RuleSet(
            settings, boundRules, withholdYes(defaultVerdict, unknown.getFirst()), unknown);
  }

  private static Verdict withholdYes(Verdict verdict, UnknownType cause) {
    if (verdict.action() != Action.YES && verdict.action() != Action.WEBHOOK) {
      return verdict;
    }
    String reason =
        "%s would be %s, but rule %s names the type \"%s\", which the ledger lacks"
            .formatted(verdict.reason(), verdict.action(), cause.rule, cause.type);
    return new Verdict(Action.MANUAL, reason, false, true);
  }

  /** Is empty before {@link #bindTypes}. */
  public List<UnknownType> listUnknownTypes() {
    return unknownTypes;
  }

  public Optional<NotificationSettings> findNotifications() {
    return settings.notifications;
  }

  public Optional<Board> findBoard() {
    return settings.board;
  }

  /** Returns the SHA-256 of the file, if a valid one is in force. */
  public Optional<Digest> findHash() {
    return settings.hash;
  }

  public int countRules() {
    return rules.size();
  }

  public Verdict evaluate(Proposal proposal, Digest proposalId, LedgerView ledger) {
    return evaluate(proposal, proposalId, ledger, new RuleBudget());
  }

  /** Every condition fails once {@code budget} is exceeded. */
  public Verdict evaluate(
      Proposal proposal, Digest proposalId, LedgerView ledger, RuleBudget budget) {
    List<PolicyInput> inputs = PolicyInput.createAll(proposal, proposalId, ledger, budget);
    Verdict verdict = evaluateChange(inputs.getFirst()).verdict();
    for (PolicyInput input : inputs.subList(1, inputs.size())) {
      verdict = verdict.combine(evaluateChange(input).verdict());
    }
    return verdict;
  }

  public ChangeVerdict evaluateChange(PolicyInput input) {
    if (version == FIRST_VERSION && input.getProposal().effectiveMs().isPresent()) {
      return new ChangeVerdict(EFFECTIVE_TIME, Optional.empty());
    }
    if (version == FIRST_VERSION && input.getType().equals(ProposalType.CHARTER_CHANGE)) {
      return new ChangeVerdict(CHARTER_CHANGE, Optional.empty());
    }
    var variables = new RuleVariables(input);
    Verdict verdict = evaluateAllRoundings(input, variables);
    if (verdict.action() != Action.MANUAL
        && verdict.action() != Action.BOARD
        && readsOutcome(input, variables, verdict.action() == Action.WEBHOOK)) {
      return new ChangeVerdict(STATE_AFTER_OUTCOME, Optional.empty());
    }
    Optional<Verdict> yesObstacle = Optional.empty();
    boolean mayBeYes = verdict.action() == Action.YES || verdict.action() == Action.WEBHOOK;
    if (mayBeYes) {
      if (variables.hasReadCurrent()) {
        yesObstacle =
            checkCurrentIsPinned(
                input,
                "the rules read the key's current state",
                version == FIRST_VERSION || variables.hasIgnoredEffectiveTime());
      }
      if (yesObstacle.isEmpty() && verdict.action() == Action.WEBHOOK) {
        yesObstacle = checkWebhookInput(input);
      }
    }
    if (mayBeYes && input.getType().equals(ProposalType.CHARTER_CHANGE)) {
      var change = new KeyChange(input.getType(), input.getKey(), input.getValue());
      Optional<Verdict> versionObstacle = checkRulesVersion(change);
      yesObstacle = versionObstacle.isPresent() ? versionObstacle : yesObstacle;
    }
    if (mayBeYes && yesObstacle.isEmpty() && input.isFirstChange()) {
      yesObstacle = checkDominance(input);
    }
    // An answer to this version must not be taken for one to the later version that is expected.
    boolean isAhead =
        yesObstacle.isPresent() && input.getExpectedVersion() > input.getCurrentVersion();
    if (verdict.action() == Action.WEBHOOK && isAhead) {
      return new ChangeVerdict(FUTURE_VERSION, Optional.empty());
    }
    return verdict.action() == Action.YES
        ? new ChangeVerdict(yesObstacle.orElse(verdict), Optional.empty())
        : new ChangeVerdict(verdict, yesObstacle);
  }

  /**
   * Returns a manual verdict if {@code change} would activate rules that this software lacks. With
   * enough such yes votes, every node would exit at the next boundary.
   */
  private static Optional<Verdict> checkRulesVersion(KeyChange change) {
    long rulesVersion = GovernedValues.findRulesVersion(change).orElse(RulesVersion.LATEST);
    return rulesVersion <= RulesVersion.LATEST
        ? Optional.empty()
        : Optional.of(
            Verdict.createManual(
                "would be yes, but this software does not implement rules_version "
                    + rulesVersion));
  }

  /** Returns a manual verdict if the whole proposal would give a member a third of the weight. */
  private static Optional<Verdict> checkDominance(PolicyInput input) {
    Proposal proposal = input.getProposal();
    if ((proposal.changeCount() == 1
            && !ProposalType.isGovernance(input.getType(), RulesVersion.LATEST))
        || proposal.changes().stream().noneMatch(Dominance::mayChangeWeights)) {
      return Optional.empty();
    }
    return input.getLedger().listSnapshots().stream()
        .flatMap(
            snapshot -> Dominance.listNewDominantMembers(snapshot, proposal.changes()).stream())
        .findFirst()
        .map(
            id ->
                Verdict.createManual(
                    "would be yes, but member " + id + " would hold a third of the weight"));
  }

  /** Returns false if this node must not vote yes on {@code proposal}, whoever asks it to. */
  public static boolean isImplemented(Proposal proposal) {
    return proposal.changes().stream().allMatch(change -> checkRulesVersion(change).isEmpty());
  }

  /** Returns whether the rules or the webhook would judge a change by its own effect. */
  private boolean readsOutcome(PolicyInput input, RuleVariables variables, boolean isWebhook) {
    LedgerView ledger = input.getLedger();
    boolean mayRemoveOffender =
        input.getType().equals(ProposalType.NODE_BAN)
            || input.getType().equals(ProposalType.MEMBERSHIP_CHANGE);
    if (mayRemoveOffender && ledger.isDecided() && (isWebhook || variables.hasReadOffenders())) {
      return true;
    }
    boolean readsKey =
        variables.hasReadCurrent() || (isWebhook && webhook.orElseThrow().readsCurrentValue());
    return readsKey && input.findCurrent().filter(ledger::mayFollowOutcome).isPresent();
  }

  private Optional<Verdict> checkWebhookInput(PolicyInput input) {
    return webhook.orElseThrow().readsCurrentValue()
        ? checkCurrentIsPinned(
            input, "the webhook sees current_value (see webhook.reads_current_value)", true)
        : Optional.empty();
  }

  /** Returns a manual verdict if the proposal could pass against another state of its key. */
  private Optional<Verdict> checkCurrentIsPinned(
      PolicyInput input, String cause, boolean mustBeInForce) {
    long expectedVersion = input.getExpectedVersion();
    String problem;
    if (expectedVersion == Proposal.ANY_VERSION) {
      problem = "the proposal has no expected_version";
    } else if (expectedVersion != input.getCurrentVersion()) {
      problem = "expected_version is not the version that was read";
    } else if (mustBeInForce && isCurrentScheduled(input)) {
      problem = "that value is not in force yet";
    } else {
      return Optional.empty();
    }
    return Optional.of(Verdict.createManual("would be yes, but " + cause + " and " + problem));
  }

  private static boolean isCurrentScheduled(PolicyInput input) {
    return input.findCurrent().map(current -> current.effectiveMs().orElse(0)).orElse(0L)
        > input.getLedger().getTimeMs();
  }

  /** A proposer chooses the value, so an undecidable one must not avoid a rule for the board. */
  private Verdict evaluateAllRoundings(PolicyInput input, RuleVariables variables) {
    Verdict first = findFirstMatch(input, variables);
    Verdict verdict = first;
    while (!first.isError() && verdict.action() != Action.BOARD && variables.selectNextRounding()) {
      if (variables.hasTooManyInexactNumbers()) {
        return lastBoardIndex < 0
            ? MANY_INEXACT_NUMBERS
            : new Verdict(Action.BOARD, MANY_INEXACT_NUMBERS.reason(), false);
      }
      Verdict other = findFirstMatch(input, variables);
      if (other.action() != first.action()) {
        verdict = other.action() == Action.BOARD ? other : INEXACT_NUMBER.addReservation(verdict);
      }
      verdict = verdict.addReservation(other);
    }
    return verdict;
  }

  private Verdict findFirstMatch(PolicyInput input, RuleVariables variables) {
    for (int index = 0; index < rules.size(); index++) {
      Rule rule = rules.get(index);
      try {
        boolean isMatch = rule.condition().evaluate(variables);
        // On the state before the outcome, this rule or a later one may give the board.
        if (index <= lastBoardIndex && readsOutcome(input, variables, false)) {
          return RESERVED_AFTER_OUTCOME;
        }
        if (isMatch) {
          return rule.verdict();
        }
      } catch (RuntimeException e) {
        // Skipping a failed rule that votes no would let a later rule vote yes.
        return new Verdict(
            index <= lastBoardIndex ? Action.BOARD : Action.MANUAL,
            "rule " + rule.name() + " failed: " + e.getMessage(),
            true);
      }
    }
    return defaultVerdict;
  }

  public Optional<WebhookEndpoint> findWebhook() {
    return webhook;
  }

  /** Returns why the policy file could not be loaded, if it could not. */
  public Optional<String> findLoadError() {
    return defaultVerdict.isError() ? Optional.of(defaultVerdict.reason()) : Optional.empty();
  }
}
