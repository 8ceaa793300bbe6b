package coop.cirrane.node.policy.rules;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.config.MemberKey;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A ledger in which every key has one value, for evaluating proposals of the member "alice". */
record FixedView(Optional<KeyValue> current) implements LedgerView {
  static final long NOW_MS = 1_800_000_000_000L;

  private static final Ed25519PublicKey MEMBER_KEY =
      MemberKey.generate("alice").toMemberInfo().key();

  /** The value has version 3. */
  static FixedView create(String value, long changedMs, OptionalLong effectiveMs) {
    return new FixedView(Optional.of(new KeyValue(value, 3, 7, changedMs, effectiveMs)));
  }

  static Proposal createProposal(OptionalLong effectiveMs, KeyChange... changes) {
    return new Proposal("alice", MEMBER_KEY, List.of(changes), "", effectiveMs, NOW_MS + 1_000, 0);
  }

  Verdict evaluate(RuleSet rules, KeyChange... changes) {
    return rules.evaluate(createProposal(OptionalLong.empty(), changes), Digest.ZERO, this);
  }

  @Override
  public Optional<KeyValue> findValue(String type, String key) {
    return current;
  }

  @Override
  public List<String> listOffenders() {
    return List.of("node-2");
  }

  @Override
  public long getTimeMs() {
    return NOW_MS;
  }
}
