package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.Proposal;
import java.util.List;

/**
 * Each key that a member has had up to an epoch. A proposal stays open when its key is replaced.
 */
record MemberKeys(long epoch, ImmutableSet<MemberInfo> members) {
  /** {@code transitions} are verified, and start at the genesis. */
  static MemberKeys collectKeys(Genesis genesis, List<EpochTransition> transitions) {
    ImmutableSet.Builder<MemberInfo> members =
        ImmutableSet.<MemberInfo>builder().addAll(genesis.snapshot().members());
    for (EpochTransition transition : transitions) {
      for (SnapshotChange change : transition.changes()) {
        if (change instanceof SnapshotChange.PutMember put) {
          members.add(put.member());
        }
      }
    }
    return new MemberKeys(transitions.size(), members.build());
  }

  boolean hasKey(Proposal proposal) {
    return members.contains(new MemberInfo(proposal.memberId(), proposal.memberKey()));
  }

  void checkKey(Proposal proposal) {
    check(
        hasKey(proposal),
        "member_key is not a key of member %s up to epoch %s",
        proposal.memberId(),
        epoch);
  }
}
