package coop.cirrane.node.board;

import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.List;

/**
 * A message between two nodes of one member. A sequence counts the changes of one process's {@link
 * InstructionStore}, which the random {@code processId} names.
 */
sealed interface BoardMessage extends Encodable {
  int MAX_INSTRUCTION_COUNT = 256;

  /** The sender holds live instructions, up to this sequence. */
  record Summary(long processId, long sequence) implements BoardMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).writeLong(processId).writeLong(sequence);
    }
  }

  record Request(long processId, long afterSequence) implements BoardMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(processId).writeLong(afterSequence);
    }
  }

  /** The live instructions that changed after the request's sequence, up to {@code sequence}. */
  record Page(Request request, long sequence, List<VoteInstruction> instructions)
      implements BoardMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeLong(request.processId).writeLong(request.afterSequence);
      writer.writeLong(sequence).writeList(instructions);
    }
  }

  static BoardMessage read(ByteReader reader) {
    return switch (reader.readTag(3)) {
      case 0 -> new Summary(reader.readLong(), reader.readLong());
      case 1 -> new Request(reader.readLong(), reader.readLong());
      default ->
          new Page(
              new Request(reader.readLong(), reader.readLong()),
              reader.readLong(),
              reader.readList(MAX_INSTRUCTION_COUNT, VoteInstruction::read));
    };
  }
}
