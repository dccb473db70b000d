package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Header;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The fields that a request may have although the router does not read them, because they change nothing that it does. */
final class Ignorable {
    private static final int FIRST_USER_DEFINED = 5_000;

    /** Ids, free text, parties and regulators' flags. Engines also send those of FIX 4.2 and 5.0 in FIX 4.4. */
    private static final BitSet LABELS = of(
            47, 58, 66, 76, 109, 204, 354, 355, 370, 376, 377, 447, 448, 452, 453, 494, 513, 523, 526, 583, 768, 769,
            770, 771, 802, 803, 1028, 1029, 1030, 1031, 1032, 1128, 1129, 1156, 1724, 2376, 2593, 2594, 2595);

    /** Allocations, commissions, clearing and financing. */
    private static final BitSet BOOKING = of(
            12, 13, 70, 75, 78, 79, 80, 81, 203, 229, 427, 439, 440, 467, 479, 480, 481, 497, 524, 525, 528, 529, 538,
            539, 544, 545, 581, 582, 589, 590, 591, 635, 660, 661, 736, 775, 788, 804, 805, 898, 913, 914, 915, 916,
            917, 918, 919);

    /** They describe the instrument, which Symbol alone names. */
    private static final BitSet DESCRIPTIONS = of(
            22, 48, 106, 107, 140, 167, 200, 205, 206, 223, 224, 225, 226, 227, 228, 231, 239, 240, 255, 348, 349, 350,
            351, 454, 455, 456, 460, 461, 470, 471, 472, 541, 543, 667, 691, 854, 864, 865, 866, 867, 868, 873, 874,
            875, 876);

    /** They describe what the instrument is derived from. */
    private static final BitSet UNDERLYINGS = of(
            241, 242, 243, 244, 245, 246, 247, 256, 305, 306, 307, 308, 309, 310, 311, 312, 313, 315, 316, 317, 318,
            362, 363, 364, 365, 435, 436, 457, 458, 459, 462, 463, 542, 592, 593, 594, 595, 711, 763, 810, 877, 878,
            879, 882, 883, 884, 885, 886, 887, 888, 889, 941);

    /** They mean something only beside a Spread, a Yield or a StrikePrice, which are refused. */
    private static final BitSet QUALIFIERS = of(220, 221, 222, 235, 662, 663, 696, 697, 698, 699, 701, 761, 947);

    private Ignorable() {}

    static boolean inOrder(int tag) {
        return inMassCancel(tag) || describesInstrument(tag) || UNDERLYINGS.get(tag) || QUALIFIERS.get(tag);
    }

    static boolean inMassCancel(int tag) {
        return tag >= FIRST_USER_DEFINED || Header.has(tag) || LABELS.get(tag) || BOOKING.get(tag);
    }

    static boolean describesInstrument(int tag) {
        return DESCRIPTIONS.get(tag);
    }

    static BitSet of(int... tags) {
        return IntStream.of(tags).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
