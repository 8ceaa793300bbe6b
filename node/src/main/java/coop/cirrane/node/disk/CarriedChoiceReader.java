package coop.cirrane.node.disk;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads the journal records that hold choices of rules versions 1 to 3, and passes them on in
 * bounded batches. Their layouts are frozen here, since no later release writes them.
 */
final class CarriedChoiceReader {
  private static final int SIGNED_SHEET_TAG = 2;
  private static final int LATE_CHOICE_TAG = 4;
  private static final int RETAINED_SHEET_TAG = 5;

  /** At most 4 MiB of choices. */
  private static final int MAX_OPENING_COUNT = 4_096;

  private final Consumer<Map<Digest, ChoiceVector>> storeChoices;
  private final Map<Digest, ChoiceVector> choicesByOpening = new HashMap<>();

  CarriedChoiceReader(Consumer<Map<Digest, ChoiceVector>> storeChoices) {
    this.storeChoices = storeChoices;
  }

  /** Consumes the next record and returns true, if that holds choices. */
  boolean tryReadRecord(ByteReader reader) {
    switch (reader.peekByte()) {
      case SIGNED_SHEET_TAG -> {
        reader.skipFixed(1 + 2 * Long.BYTES); // The tag, epoch and view.
        addChoices(Digest.read(reader), ChoiceVector.read(reader));
      }
      case LATE_CHOICE_TAG -> {
        reader.skipFixed(1 + Digest.LENGTH); // The tag and proposal ID.
        Digest openingHash = Digest.read(reader);
        int position = reader.readCount(Limits.MAX_BATCH_SIZE - 1);
        reader.skipFixed(Long.BYTES); // The deadline.
        ChoiceVector.Builder choices = new ChoiceVector.Builder(position + 1);
        choices.set(position, reader.readEnum(Choice.values()));
        reader.skipFixed(1); // Whether the chain holds the choice.
        addChoices(openingHash, choices.build());
      }
      case RETAINED_SHEET_TAG -> {
        reader.skipFixed(1);
        addChoices(Digest.read(reader), ChoiceVector.read(reader));
        reader.skipFixed(Long.BYTES); // The expiry.
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void addChoices(Digest openingHash, ChoiceVector choices) {
    if (choices.countBallots() > 0) {
      choicesByOpening.merge(openingHash, choices, SharedSigningJournal::mergeChoices);
    }
    if (choicesByOpening.size() == MAX_OPENING_COUNT) {
      flush();
    }
  }

  void flush() {
    if (!choicesByOpening.isEmpty()) {
      storeChoices.accept(choicesByOpening);
      choicesByOpening.clear();
    }
  }
}
