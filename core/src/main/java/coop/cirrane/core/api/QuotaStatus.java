package coop.cirrane.core.api;

import java.util.List;

/**
 * The members' use of their quotas in one node's final state. It is a diagnostic without a read
 * barrier or a proof.
 *
 * @param reservedProposalCount the open proposals of each type that a member can always have
 * @param members empty in an epoch of rules version 1, which has no such quotas
 */
public record QuotaStatus(
    long budgetBytes, long refillBytesPerDay, int reservedProposalCount, List<Member> members) {

  /**
   * One member's use.
   *
   * @param open one item for each type with open proposals
   * @param refusals one message for each quota that would refuse a proposal with one value of the
   *     largest size
   */
  public record Member(
      String memberId, long remainingBytes, List<Open> open, List<String> refusals) {}

  /** The open proposals of one type, and the number of batches that hold them. */
  public record Open(String type, int proposalCount, int batchCount) {}
}
