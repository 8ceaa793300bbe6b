package coop.cirrane.core.api;

import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tally with its proof: the receipt and the late ballots of a decided proposal, or else its
 * ballots so far.
 */
public record TallyResponse(
    Tally tally,
    @Nullable Receipt receipt,
    @Nullable OpenBallots openBallots,
    List<LateBallot> lateBallots) {}
