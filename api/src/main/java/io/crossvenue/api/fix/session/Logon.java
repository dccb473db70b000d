package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.fix.Tag;
import io.crossvenue.router.front.Cursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a Logon says.
 *
 * @param trader the Username, or else the SenderCompID
 * @param reset its ResetSeqNumFlag
 * @param nextExpected its NextExpectedMsgSeqNum, or 0
 * @param lease null unless it asks for one, which is named after the SenderCompID
 */
public record Logon(
        String trader,
        String senderCompId,
        String key,
        Cursor cursor,
        long sequence,
        boolean reset,
        long nextExpected,
        int heartbeatSec,
        @Nullable Lease lease) {

    private static final int HEARTBEAT_SEC_MAX = 120;

    static Logon read(Inbound logon) {
        long sequence = logon.number(Tag.MSG_SEQ_NUM, 1, SequenceNumbers.SEQUENCE_MAX);
        boolean reset = logon.flag(Tag.RESET_SEQ_NUM_FLAG);
        Refusal.require(
                reset || sequence <= SequenceNumbers.LOGON_SEQUENCE_MAX,
                "MsgSeqNum(34) is above " + SequenceNumbers.LOGON_SEQUENCE_MAX
                        + "; log on with ResetSeqNumFlag(141)=Y");
        Refusal.require(logon.number(Tag.ENCRYPT_METHOD) == 0, "EncryptMethod(98) must be 0; use TLS");
        int heartbeatSec = heartbeatSec(logon);
        Refusal.require(logon.has(Tag.PASSWORD), "Password(554) must be the trader's key");
        String trader = logon.text(logon.has(Tag.USERNAME) ? Tag.USERNAME : Tag.SENDER_COMP_ID);
        return new Logon(
                trader,
                logon.text(Tag.SENDER_COMP_ID),
                logon.text(Tag.PASSWORD),
                logon.has(Tag.RAW_DATA) ? Cursor.parse(logon.text(Tag.RAW_DATA)) : Cursor.START,
                sequence,
                reset,
                logon.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM)
                        ? logon.number(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1, SequenceNumbers.SEQUENCE_MAX)
                        : 0,
                heartbeatSec,
                lease(logon, trader, heartbeatSec));
    }

    /** A Logon inside this one's session only renumbers it, so it must not ask for another trader or lease. */
    void requireSameTerms(Inbound later) {
        Refusal.require(
                (!later.has(Tag.USERNAME) || later.text(Tag.USERNAME).equals(trader))
                        && Objects.equals(lease, lease(later, trader, heartbeatSec(later))),
                "a Logon inside a session cannot change Username(553) or LeaseTtlMs(" + Tag.LEASE_TTL_MS
                        + "); connect again");
    }

    private static @Nullable Lease lease(Inbound logon, String trader, int heartbeatSec) {
        if (!logon.has(Tag.LEASE_TTL_MS)) {
            return null;
        }
        long ttlMillis = logon.number(Tag.LEASE_TTL_MS, Lease.TTL_MILLIS_MIN, Lease.TTL_MILLIS_MAX);
        Refusal.require(
                ttlMillis >= 3_000L * heartbeatSec,
                "LeaseTtlMs(" + Tag.LEASE_TTL_MS
                        + ") must be at least three times HeartBtInt(108), or a late heartbeat would cancel your orders");
        String name = logon.text(Tag.SENDER_COMP_ID);
        OrderKey.checkId("SenderCompID(49), which names the lease,", name);
        return new Lease(new Lease.Id(trader, name), (int) ttlMillis);
    }

    static int heartbeatSec(Inbound logon) {
        return (int) logon.number(Tag.HEART_BT_INT, 1, HEARTBEAT_SEC_MAX);
    }

    /** Whether the trader's sequence numbers begin here. */
    public boolean restarts() {
        return reset || sequence == 1;
    }

    public boolean hasCursor() {
        return !cursor.equals(Cursor.START);
    }

    @Override
    public String toString() {
        return "Logon of " + trader;
    }
}
