package coop.cirrane.core.api;

import coop.cirrane.core.receipt.Receipt;
import org.jspecify.annotations.Nullable;

/** A tally with its proof: the receipt of a decided proposal, or else its ballots so far. */
public record TallyResponse(
    Tally tally, @Nullable Receipt receipt, @Nullable OpenBallots openBallots) {}
