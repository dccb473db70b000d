package io.crossvenue.venuefix.orders;

import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixSettings;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What both ends of a venue's order session agree on: FIX 5.0 SP2 over FIXT.1.1. */
public final class Dialect {
    /** A message has a bound on its fields, so a status answer holds only this many fills. */
    public static final int FILLS_PER_ANSWER = 8;

    /** The most orders on a page of a mass status answer. */
    public static final int ORDERS_PER_PAGE = 200;

    /** The most fills in all the messages that answer one query, so that they cannot overrun the connection. */
    public static final int FILLS_PER_QUERY = 1_024;

    /** The most on a page of corrections. */
    public static final int CORRECTIONS_PER_PAGE = 32;

    static final int PRICE_DECIMALS = 4;
    static final int MONEY_DECIMALS = 6;
    private static final int HEARTBEAT_SEC = 1;
    private static final char FIX_50_SP2 = '9';

    private static final List<String> LIST_REQUESTS = List.of("AF", "AD");

    private static final String REDUCE = "G";

    private Dialect() {}

    public static FixSettings settings(int logonTimeoutMs, int patienceBeats) {
        return new FixSettings("FIXT.1.1", 6, 400, 256, 4 << 20, logonTimeoutMs, patienceBeats);
    }

    public static void sendLogon(
            FixConnection fix, String senderCompId, String targetCompId, @Nullable String password) {
        FixWriter out = beginLogon(fix, senderCompId, targetCompId);
        if (password != null) {
            out.text(Tag.PASSWORD, password);
        }
        out.send();
    }

    /** A venue's Logon names the optional requests that it takes: mass status, corrections and perhaps reductions. A step of 0 takes no expiry. */
    public static void answerLogon(
            FixConnection fix,
            String senderCompId,
            String targetCompId,
            long expiryStepMicros,
            boolean expiresImmediate,
            boolean reduces,
            boolean accountsApart) {
        List<String> taken = Stream.concat(LIST_REQUESTS.stream(), Stream.ofNullable(reduces ? REDUCE : null))
                .toList();
        FixWriter out = beginLogon(fix, senderCompId, targetCompId).number(Tag.NO_MSG_TYPES, taken.size());
        taken.forEach(type -> out.text(Tag.REF_MSG_TYPE, type).character(Tag.MSG_DIRECTION, 'R'));
        if (accountsApart) {
            out.character(Tag.ACCOUNTS_APART, 'Y');
        }
        out.character(Tag.LIST_OF_FILLS, 'Y');
        if (expiryStepMicros != 0) {
            out.number(Tag.EXPIRY_STEP, expiryStepMicros);
        }
        if (expiresImmediate) {
            out.character(Tag.EXPIRES_IMMEDIATE, 'Y');
        }
        out.send();
    }

    static boolean expiresImmediate(FixFields logon) {
        return logon.has(Tag.EXPIRES_IMMEDIATE) && either(logon, Tag.EXPIRES_IMMEDIATE, 'Y', 'N');
    }

    static long expiryStepMicros(FixFields logon) {
        return logon.has(Tag.EXPIRY_STEP) ? logon.number(Tag.EXPIRY_STEP, 0, Guarantees.EXPIRY_STEP_MAX_MICROS) : 0;
    }

    static boolean givesLists(FixFields logon) {
        return takes(logon, LIST_REQUESTS);
    }

    static boolean reduces(FixFields logon) {
        return takes(logon, List.of(REDUCE));
    }

    private static boolean takes(FixFields logon, List<String> types) {
        return logon.group(Tag.NO_MSG_TYPES, Tag.REF_MSG_TYPE).stream()
                .map(entry -> entry.text(Tag.REF_MSG_TYPE))
                .toList()
                .containsAll(types);
    }

    private static FixWriter beginLogon(FixConnection fix, String senderCompId, String targetCompId) {
        return fix.beginLogon(senderCompId, targetCompId, HEARTBEAT_SEC).character(Tag.DEFAULT_APPL_VER_ID, FIX_50_SP2);
    }

    public static boolean speaks(FixFields logon) {
        return logon.has(Tag.DEFAULT_APPL_VER_ID) && logon.character(Tag.DEFAULT_APPL_VER_ID) == FIX_50_SP2;
    }

    static FixWriter instrument(FixWriter out, String symbol, boolean buy) {
        return out.text(Tag.SYMBOL, symbol).character(Tag.SIDE, buy ? '1' : '2');
    }

    static int price(FixFields in, int tag) {
        long price = in.decimal(tag, PRICE_DECIMALS);
        if (price != (int) price) {
            throw new MalformedException("tag " + tag + " is not a price");
        }
        return (int) price;
    }

    /** Reads a field that has two values. */
    static boolean either(FixFields in, int tag, char yes, char no) {
        char value = in.character(tag);
        if (value != yes && value != no) {
            throw new MalformedException("tag " + tag + " must be " + yes + " or " + no);
        }
        return value == yes;
    }
}
