package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.fix.Tag;
import java.nio.charset.StandardCharsets;

/** Learns how far the trader has read, and sends again what it has missed. Each run of sequence numbers has its own. */
final class Resender {
    private static final String READ_THROUGH = "read:";

    private final AcceptorSession session;
    private final SentMessages sent = new SentMessages();
    /** The trader has read all that we sent before this number. */
    private long readThrough;

    private long askedIfRead;

    Resender(AcceptorSession session) {
        this.session = session;
    }

    void keep(SentMessages.Sent message) {
        sent.add(message);
    }

    long last() {
        return sent.last();
    }

    void askIfRead() {
        askedIfRead = session.nextSequence();
        String id = READ_THROUGH + askedIfRead;
        session.send("1", out -> out.text(Tag.TEST_REQ_ID, id));
    }

    /** Whether this answers the last {@link #askIfRead}. */
    boolean showsRead(Inbound heartbeat) {
        boolean answers =
                askedIfRead != 0 && (READ_THROUGH + askedIfRead).equals(heartbeat.optionalText(Tag.TEST_REQ_ID));
        if (answers) {
            readThrough = askedIfRead;
            askedIfRead = 0;
        }
        return answers;
    }

    /** Answers a ResendRequest. */
    void resend(long first, long last) {
        Refusal.require(
                sent.hasAllFrom(first), "reports from " + first + " are no longer kept; log on again to recover them");
        long next = first;
        for (SentMessages.Sent message : sent.between(first, last)) {
            if (message.sequence() > next) {
                session.fillGap(next, message.sequence() - 1);
            }
            session.beginAgain(message.type(), message.sequence())
                    .micros(Tag.ORIG_SENDING_TIME, Math.min(message.sendingMicros(), session.sendingMicros()))
                    .recorded(message.fields())
                    .send();
            next = message.sequence() + 1;
        }
        if (next <= last) {
            session.fillGap(next, last);
        }
    }

    void requireUnreadKept() {
        Refusal.require(
                sent.hasAllFrom(Math.max(1, readThrough)), "too many reports are on their way to reset; log on again");
    }

    /** After a reset, sends under new numbers each report that may have crossed it. */
    void repeatUnread() {
        for (SentMessages.Sent message : sent.between(readThrough, Long.MAX_VALUE)) {
            boolean marked =
                    new String(message.fields(), StandardCharsets.ISO_8859_1).startsWith(Tag.POSS_RESEND + "=");
            if (!message.type().equals("3")) {
                session.send(
                        message.type(),
                        out -> (marked ? out : out.character(Tag.POSS_RESEND, 'Y')).recorded(message.fields()));
            }
        }
    }
}
