package coop.cirrane.ledger.engine;

import java.util.Optional;

/**
 * What a record is worth to a child block, whatever its signers' tokens and the other inputs.
 *
 * @param refusal why the block gains nothing from the record
 * @param bucket that whose tokens it needs
 * @param nextDeadlineMs the first deadline on its pages that the block has not passed
 * @param coldLoad the load of the pages that the assessment may have read from the store
 */
public record RecordAssessment(
    Optional<RecordRefusal> refusal, TokenBucket bucket, long nextDeadlineMs, long coldLoad) {}
