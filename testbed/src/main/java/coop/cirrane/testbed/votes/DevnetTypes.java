package coop.cirrane.testbed.votes;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.epoch.ProposalType;

/** The proposal types of a devnet's genesis. */
public final class DevnetTypes {
  /** A type at the highest default threshold that has no effect on weights. */
  private static final ProposalType BYLAW = new ProposalType("bylaw", 80);

  public static final ImmutableList<ProposalType> ALL =
      ImmutableList.<ProposalType>builder().addAll(ProposalType.DEFAULTS).add(BYLAW).build();

  /** The types that only set a key, by ascending threshold. */
  public static final ImmutableList<ProposalType> WORKLOAD_TYPES =
      ImmutableList.of(
          new ProposalType(ProposalType.DISPATCH_RULE, 67),
          new ProposalType(ProposalType.TARIFF_PARAMETER, 75),
          BYLAW);

  private DevnetTypes() {}
}
