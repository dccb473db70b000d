package io.crossvenue.api.audit;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;

/**
 * One line of the audit trail, before it is written.
 *
 * @param desk it tells whose the key is, and which words are keys
 * @param sender as {@link #senderOf} gives it
 * @param usedKey the key that the connection last gave, which is only for hiding it
 * @param bytes about how much memory the details hold
 */
public record AuditEntry(
        long atMicros,
        String event,
        Desk desk,
        String keyHash,
        String sender,
        String usedKey,
        String address,
        int bytes,
        Details details) {
    /** Stands for the hash of the router's own rescue key, which no desk has, and names its user. */
    public static final String RESCUE_KEY = "rescue.key";

    /** Writes the rest of the line, on the trail's thread. All text from a client must pass through {@code scrub}. */
    public interface Details {
        void write(JsonOut out, Scrubber scrub);

        /** The entry that has these details, without whatever can be long in them. */
        default AuditEntry shorten(AuditEntry whole) {
            return whole;
        }
    }

    public AuditEntry with(int otherBytes, Details otherDetails) {
        return new AuditEntry(atMicros, event, desk, keyHash, sender, usedKey, address, otherBytes, otherDetails);
    }

    /** Whether the desk can tell whose the key is or was. */
    public boolean knowsKey() {
        return !sender.isEmpty() || desk.revoked(keyHash);
    }

    /** Empty if the request had no valid key. */
    public static String senderOf(String keyHash, Desk desk) {
        Trader trader = desk.traderWithKeyHash(keyHash);
        return trader != null ? trader.name() : keyHash.equals(RESCUE_KEY) ? RESCUE_KEY : "";
    }

    void write(JsonOut out, KeyScrubber keys) {
        keys.noteUse(usedKey, desk);
        out.time("time", atMicros).text("event", event).textIfAny("trader", sender);
        if (!keyHash.isEmpty() && !keyHash.equals(RESCUE_KEY) && (knowsKey() || desk.revision() == 0)) {
            out.text("keyId", DeskJson.keyId(keyHash));
        }
        details.write(out.text("address", address), (text, pasted) -> keys.scrub(text, pasted, desk));
    }
}
