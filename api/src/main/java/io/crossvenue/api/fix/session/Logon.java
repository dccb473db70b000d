package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.wire.fix.Tag;

/**
 * Who a Logon says that it is, and where it wants its reports to begin.
 *
 * @param trader the Username, or else the SenderCompID
 */
public record Logon(String trader, String key, Cursor cursor) {
    static Logon read(Inbound logon) {
        Refusal.require(logon.has(Tag.PASSWORD), "Password(554) must be the trader's key");
        return new Logon(
                logon.text(logon.has(Tag.USERNAME) ? Tag.USERNAME : Tag.SENDER_COMP_ID),
                logon.text(Tag.PASSWORD),
                logon.has(Tag.RAW_DATA) ? Cursor.parse(logon.text(Tag.RAW_DATA)) : Cursor.START);
    }

    @Override
    public String toString() {
        return "Logon of " + trader;
    }
}
