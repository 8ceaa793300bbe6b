package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.node.config.MemberKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns one member's drafts into proposals, with the facts that a node supplies, if there is one.
 */
final class ProposalFactory {
  private static final SecureRandom NONCES = new SecureRandom();

  /** A preview of this many keys omits no value. */
  private static final int MAX_KEYS_PER_PREVIEW =
      ApiLimits.MAX_PAGE_VALUE_BYTES / Limits.MAX_VALUE_BYTES;

  private final MemberKey memberKey;
  private final Ed25519Signer signer;
  private final Genesis genesis;
  private final Set<String> knownTypes = new TreeSet<>();
  private final @Nullable ClientSession session;
  private long deadlineStartMs = System.currentTimeMillis();

  /** {@code addedTypes} are accepted although the genesis lacks them. */
  ProposalFactory(
      MemberKey memberKey,
      Genesis genesis,
      List<String> addedTypes,
      @Nullable ClientSession session) {
    this.memberKey = memberKey;
    signer = memberKey.toPrivateKey();
    this.genesis = genesis;
    this.session = session;
    genesis.types().forEach(type -> knownTypes.add(type.name()));
    knownTypes.add(ProposalType.CHARTER_CHANGE);
    knownTypes.addAll(addedTypes);
  }

  void setDeadlineStartMs(long deadlineStartMs) {
    this.deadlineStartMs = deadlineStartMs;
  }

  /** Spreadsheets capitalize cells. */
  private String normalizeTypeName(String text) {
    if (!knownTypes.contains(text) && session != null) {
      session.getCurrentEpoch().types().forEach(type -> knownTypes.add(type.name()));
    }
    return knownTypes.contains(text) ? text : text.toLowerCase(Locale.ROOT);
  }

  boolean isTypeName(String text) {
    return knownTypes.contains(normalizeTypeName(text));
  }

  /** Returns the type that {@code text} names. */
  String getTypeName(String text) {
    String name = normalizeTypeName(text);
    checkArgument(
        knownTypes.contains(name),
        "type must be one of %s, got \"%s\"%s",
        knownTypes,
        text,
        session == null ? "; name a type that a charter_change has added with --added-type" : "");
    return name;
  }

  /** {@code feature} names what needs the node, for the error of an offline command. */
  ClientSession getSession(String feature) {
    if (session == null) {
      throw new IllegalArgumentException(feature + " needs a node, which `sign` does not contact");
    }
    return session;
  }

  /** Throws {@link IllegalArgumentException} for what every node would refuse. */
  @CanIgnoreReturnValue
  ProposalDraft checkDraft(ProposalDraft draft) {
    if (draft.expectsCurrentVersion()) {
      var _ = getSession("the expected version \"current\"");
    }
    ProposalRules.checkValue(createProposal(draft, (_, _) -> 0L))
        .ifPresent(
            rejection -> {
              throw new IllegalArgumentException(rejection.message());
            });
    return draft;
  }

  /**
   * Replaces each {@link ProposalDraft#CURRENT_VERSION}. The rows of one key apply in order, so
   * each expects one version more than the row before it.
   */
  List<Row<Proposal>> createProposals(List<Row<ProposalDraft>> rows) {
    Map<List<String>, Long> currentVersions = fetchVersions(rows);
    Multiset<List<String>> earlierKeys = HashMultiset.create();
    List<Row<Proposal>> proposals = new ArrayList<>();
    for (Row<ProposalDraft> row : rows) {
      proposals.add(
          row.map(
              draft ->
                  createProposal(
                      draft,
                      (type, key) ->
                          requireNonNull(currentVersions.get(List.of(type, key)))
                              + earlierKeys.count(List.of(type, key)))));
      row.value()
          .changes()
          .forEach(change -> earlierKeys.add(List.of(change.type(), change.key())));
    }
    return proposals;
  }

  private Map<List<String>, Long> fetchVersions(List<Row<ProposalDraft>> rows) {
    Map<List<String>, Long> versions = new HashMap<>();
    previewKeys(
        rows.stream().map(Row::value).filter(ProposalDraft::expectsCurrentVersion).toList(),
        key -> versions.putIfAbsent(List.of(key.type(), key.key()), key.currentVersion()));
    return versions;
  }

  /** Returns the JSON value of each key's highest version. An offline command knows none. */
  Map<KeySchedule.Key, String> fetchValues(List<KeySchedule.Key> keys) {
    Map<KeySchedule.Key, String> values = new HashMap<>();
    if (session != null) {
      List<KeyChange> changes =
          Lists.transform(keys, key -> new KeyChange(key.type(), key.key(), "null"));
      previewKeys(
          Lists.transform(
              Lists.partition(changes, MAX_KEYS_PER_PREVIEW),
              group -> new ProposalDraft(group, "", OptionalLong.empty(), Duration.ofDays(1))),
          key -> {
            if (key.currentValue() != null) {
              values.put(new KeySchedule.Key(key.type(), key.key()), key.currentValue());
            }
          });
    }
    return values;
  }

  /** Passes the current state of each key of {@code drafts} to {@code visitor}, in order. */
  private void previewKeys(List<ProposalDraft> drafts, Consumer<DryRunResult.Key> visitor) {
    for (List<ProposalDraft> group : Lists.partition(drafts, RowRunner.MAX_REQUEST_COUNT)) {
      ClientSession node = requireNonNull(session);
      List<CompletableFuture<DryRunResult>> results =
          group.stream()
              .map(draft -> createProposal(draft, (_, _) -> 0L))
              .map(preview -> node.previewProposal(preview, node.getTimeout()))
              .toList();
      for (int index = 0; index < group.size(); index++) {
        DryRunResult result = ClientSession.await(results.get(index));
        List<KeyChange> changes = group.get(index).changes();
        for (int changeIndex = 0; changeIndex < changes.size(); changeIndex++) {
          KeyChange change = changes.get(changeIndex);
          visitor.accept(
              new DryRunResult.Key(
                  change.type(),
                  change.key(),
                  result.getVersion(changeIndex),
                  result.getValue(changeIndex)));
        }
      }
    }
  }

  private Proposal createProposal(
      ProposalDraft draft, ToLongBiFunction<String, String> getVersion) {
    return new Proposal(
        memberKey.memberId(),
        signer.getPublicKey(),
        draft.changes().stream()
            .map(
                change ->
                    change.expectedVersion() == ProposalDraft.CURRENT_VERSION
                        ? change.withExpectedVersion(
                            getVersion.applyAsLong(change.type(), change.key()))
                        : change)
            .toList(),
        draft.rationale(),
        draft.effectiveMs(),
        deadlineStartMs + draft.deadline().toMillis(),
        NONCES.nextLong());
  }

  /** Signs each proposal by itself, so that its receipt needs no path to a set's root. */
  List<Row<SignedProposal>> signAll(List<Row<Proposal>> rows) {
    return rows.stream()
        .map(row -> row.map(proposal -> SignedProposal.sign(genesis.ledgerId(), proposal, signer)))
        .toList();
  }
}
