package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;

/** An entry's place in a log. Of two logs, the one that ends at the greater position is the newer, as in an election. */
public record Position(int term, long index) implements Comparable<Position> {
    public static final Position START = new Position(0, 0);
    public static final int BYTES = Integer.BYTES + Long.BYTES;

    public static Position read(ByteBuffer from) {
        return new Position(BinaryFields.natural(from), BinaryFields.naturalLong(from));
    }

    public void write(ByteBuffer to) {
        to.putInt(term).putLong(index);
    }

    public boolean isAfter(Position other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
