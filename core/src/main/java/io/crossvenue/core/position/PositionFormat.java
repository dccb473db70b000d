package io.crossvenue.core.position;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position as bytes, which is how both memory and snapshots hold it. A venue is named by its place in a list. */
final class PositionFormat {
    private static final int USUAL_BYTES = 128;

    private PositionFormat() {}

    /** Adds the venues that the list lacks. */
    static byte[] write(TraderPosition position, List<String> venues) {
        ByteWriter out = new ByteWriter(USUAL_BYTES);
        cost(out, position.cost()).number(position.parts().size());
        for (TraderPosition.Part part : position.parts()) {
            if (!venues.contains(part.venue())) {
                venues.add(part.venue());
            }
            cost(out.number(venues.indexOf(part.venue())), part.cost())
                    .signed(part.cashMicros())
                    .signed(part.feesMicros());
        }
        return out.signedSize(position.carried())
                .size(position.ordered().buy())
                .size(position.ordered().sell())
                .size(position.ordered().closingBuy())
                .size(position.ordered().closingSell())
                .toBytes();
    }

    static TraderPosition read(byte @Nullable [] bytes, List<String> venues) {
        if (bytes == null) {
            return TraderPosition.NONE;
        }
        ByteReader in = new ByteReader(bytes);
        return new TraderPosition(
                cost(in),
                in.list(from -> new TraderPosition.Part(
                        venues.get(from.intNumber()), cost(from), from.signed(), from.signed())),
                in.signedSize(),
                new OpenSizes(in.size(), in.size(), in.size(), in.size()));
    }

    private static ByteWriter cost(ByteWriter out, Cost cost) {
        return out.signedSize(cost.size())
                .signed(cost.basisMicros())
                .number(cost.boughtMicros())
                .number(cost.soldMicros());
    }

    private static Cost cost(ByteReader in) {
        return new Cost(in.signedSize(), in.signed(), in.number(), in.number());
    }
}
