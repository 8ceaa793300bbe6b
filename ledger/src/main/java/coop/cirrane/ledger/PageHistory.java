package coop.cirrane.ledger;

import java.util.List;

/**
 * The final blocks that recorded a ballot on one page.
 *
 * @param lastNumber the page's highest proposal number
 * @param heights in ascending order
 */
public record PageHistory(long lastNumber, List<Long> heights) {}
