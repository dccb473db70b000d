package io.crossvenue.api.fix.session;

import io.crossvenue.fix.Defect;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** FIX 4.4's rules for the form of any message. Each check throws {@link BadField}. */
public final class Header {
    /** How far a SendingTime may be from our clock, and so how long a request stays fresh. The standard suggests it. */
    public static final long AGE_MICROS_MAX = TimeUnit.MINUTES.toMicros(2);

    private static final List<Integer> REQUIRED =
            List.of(Tag.MSG_SEQ_NUM, Tag.SENDER_COMP_ID, Tag.TARGET_COMP_ID, Tag.SENDING_TIME);
    private static final BitSet HEADER_AND_TRAILER = IntStream.of(
                    34, 35, 43, 49, 50, 52, 56, 57, 89, 90, 91, 93, 97, 115, 116, 122, 128, 129, 142, 143, 144, 145,
                    212, 213, 347, 369, 627, 628, 629, 630)
            .collect(BitSet::new, BitSet::set, BitSet::or);
    private static final Map<String, Set<Integer>> SESSION_BODIES = Map.of(
            "0", Set.of(Tag.TEST_REQ_ID),
            "1", Set.of(Tag.TEST_REQ_ID),
            "2", Set.of(Tag.BEGIN_SEQ_NO, Tag.END_SEQ_NO),
            "4", Set.of(Tag.GAP_FILL_FLAG, Tag.NEW_SEQ_NO));
    private static final int LAST_STANDARD_TAG = 956;
    private static final Pattern LONG_TYPES = Pattern.compile("A[A-Z]|B[A-H]|U.+");
    private static final String SHORT_TYPES = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

    private Header() {}

    /** Whether the tag is one of the header's or the trailer's. */
    public static boolean has(int tag) {
        return HEADER_AND_TRAILER.get(tag);
    }

    /** Whether a bad tag has taken a field that a Reject would need. Such a message is as good as lost. */
    static boolean garbled(Inbound message) {
        Defect defect = message.fields().defect();
        return defect != null
                && defect.reason() == Defect.INVALID_TAG
                && !REQUIRED.stream().allMatch(message::has);
    }

    /** What spoils this message alone. */
    static void checkForm(Inbound message) {
        FixFields fields = message.fields();
        Defect defect = fields.defect();
        if (defect != null) {
            throw new BadField(defect.tag(), defect.reason(), defect.text());
        }
        String type = message.type();
        if (type.length() == 1
                ? !SHORT_TYPES.contains(type)
                : !LONG_TYPES.matcher(type).matches()) {
            throw new BadField(Tag.MSG_TYPE, BadField.INVALID_TYPE, "MsgType(35) is not one that FIX 4.4 defines");
        }
        REQUIRED.forEach(message::text);
        message.firstSentMicros();
        Set<Integer> allowed = SESSION_BODIES.get(type);
        boolean inBody = false;
        for (int i = 0; i < fields.size(); i++) {
            int tag = fields.tagAt(i);
            boolean ofHeader = HEADER_AND_TRAILER.get(tag);
            if (inBody && ofHeader && REQUIRED.contains(tag)) {
                throw new BadField(tag, BadField.OUT_OF_ORDER, "tag " + tag + " must come before the body");
            }
            if (!ofHeader) {
                inBody = true;
                if (allowed != null && !allowed.contains(tag)) {
                    int reason = tag > LAST_STANDARD_TAG ? Defect.INVALID_TAG : BadField.NOT_FOR_THIS_TYPE;
                    throw new BadField(tag, reason, "tag " + tag + " is not defined for this MsgType(35)");
                }
            }
        }
    }

    /** What ends the session: another sender, or a wrong clock. A malformed field is left for {@link #checkForm}. */
    static void checkSender(Inbound message, String theirs, String ours, SessionClock clock, ClockProbe probe) {
        try {
            if (!message.text(Tag.SENDER_COMP_ID).equals(theirs)
                    || !message.text(Tag.TARGET_COMP_ID).equals(ours)) {
                throw new BadField(
                        0,
                        BadField.WRONG_COMP_ID,
                        "CompID problem: SenderCompID(49) and TargetCompID(56) must be those of the Logon");
            }
            long sentMicros = message.micros(Tag.SENDING_TIME);
            if (Math.abs(sentMicros - clock.nearest(sentMicros)) > AGE_MICROS_MAX) {
                throw wrongTime(Tag.SENDING_TIME, "SendingTime(52) is over 2 minutes from the cluster's clock");
            }
            probe.arrived(message.text(Tag.SENDING_TIME), sentMicros);
            if (message.firstSentMicros() > sentMicros) {
                throw wrongTime(Tag.ORIG_SENDING_TIME, "OrigSendingTime(122) is after SendingTime(52)");
            }
        } catch (BadField e) {
            if (e.reason == BadField.WRONG_COMP_ID || e.reason == BadField.WRONG_TIME) {
                throw e;
            }
        }
    }

    private static BadField wrongTime(int tag, String how) {
        return new BadField(tag, BadField.WRONG_TIME, "SendingTime accuracy problem: " + how);
    }
}
