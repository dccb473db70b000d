package io.crossvenue.core.desk;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Holders;
import java.util.Objects;

/**
 * A trade that an operator books by hand: an opening position, one half of a transfer, or a repair. It is stored, with all
 * that a fill on that venue would add to a position.
 *
 * @param id chosen by the operator, and unique in the desk
 * @param size of YES bought, or sold if it is negative
 * @param price of YES
 * @param by the operator
 * @param atMicros 0 until the desk has booked it
 * @param carried it gives a venue and a cost to size that an upgrade carried over, and so leaves the total as it is
 * @param account the customer, if the trader is a broker; else empty
 * @param tradedMicros the time of the fill that it stands for, or 0
 */
public record Adjustment(
        String id,
        String trader,
        String contract,
        String venue,
        @Hundredths long size,
        int price,
        long feeMicros,
        String note,
        String by,
        long atMicros,
        boolean carried,
        String account,
        long tradedMicros) {
    private static final int NOTE_LENGTH_MAX = 300;

    /** An undo's id is that of its adjustment with this ending, which no operator's id can have. So each is undone only once. */
    private static final String UNDO = "~undo";

    public Adjustment {
        account = Objects.requireNonNullElse(account, ""); // Releases up to 0.6.0 stored none.
    }

    public Adjustment(
            String id,
            String trader,
            String contract,
            String venue,
            long size,
            int price,
            long feeMicros,
            String note,
            String by,
            long atMicros,
            boolean carried,
            String account) {
        this(id, trader, contract, venue, size, price, feeMicros, note, by, atMicros, carried, account, 0);
    }

    public Adjustment(
            String id,
            String trader,
            String contract,
            String venue,
            long size,
            int price,
            long feeMicros,
            String note,
            String by,
            long atMicros,
            boolean carried) {
        this(id, trader, contract, venue, size, price, feeMicros, note, by, atMicros, carried, "");
    }

    public Adjustment(
            String id,
            String trader,
            String contract,
            String venue,
            long size,
            int price,
            long feeMicros,
            String note,
            String by,
            long atMicros) {
        this(id, trader, contract, venue, size, price, feeMicros, note, by, atMicros, false);
    }

    /** Throws a {@link Refusal} unless it is valid as input. */
    public Adjustment checked() {
        Names.check("id", originalId());
        Refusal.require(account.isEmpty() || !carried, "an account has no carried size");
        Refusal.require(size != 0, "size must not be 0; it is negative for a sale");
        Refusal.require(note.length() <= NOTE_LENGTH_MAX, "note may have at most " + NOTE_LENGTH_MAX + " characters");
        return this;
    }

    /** The opposite adjustment, which takes this one out at its own price, as a bust does a fill. */
    public Adjustment undo(String operator) {
        Refusal.require(
                !isUndo(), "an undo cannot be undone; to have the adjustment back, book it again under a new id");
        return new Adjustment(
                undoId(id),
                trader,
                contract,
                venue,
                -size,
                price,
                -feeMicros,
                "",
                operator,
                0,
                carried,
                account,
                tradedMicros);
    }

    /** The same trade, to be booked under another id. */
    Adjustment repeated(String newId, String operator) {
        return new Adjustment(
                newId,
                trader,
                contract,
                venue,
                size,
                price,
                feeMicros,
                note,
                operator,
                0,
                carried,
                account,
                tradedMicros);
    }

    static String undoId(String id) {
        return id + UNDO;
    }

    public boolean isUndo() {
        return id.endsWith(UNDO);
    }

    /** The id of the adjustment that it undoes, or else its own. */
    public String originalId() {
        return isUndo() ? id.substring(0, id.length() - UNDO.length()) : id;
    }

    /** Whose position it changes. */
    public String holder() {
        return Holders.name(trader, account);
    }

    /** Whether it may only take out what is held: carried size, or a position from before the trader's role changed. */
    public boolean onlyReduces(Desk desk) {
        return carried || desk.isBroker(trader) == account.isEmpty();
    }

    /** A repeat may leave out the time of the trade. */
    public boolean sameTermsAs(Adjustment repeat) {
        return booked("", 0)
                .equals(repeat.booked("", 0).tradedAt(repeat.tradedMicros == 0 ? tradedMicros : repeat.tradedMicros));
    }

    Adjustment booked(String operator, long micros) {
        return new Adjustment(
                id,
                trader,
                contract,
                venue,
                size,
                price,
                feeMicros,
                note,
                operator,
                micros,
                carried,
                account,
                tradedMicros);
    }

    public Adjustment tradedAt(long micros) {
        return new Adjustment(
                id, trader, contract, venue, size, price, feeMicros, note, by, atMicros, carried, account, micros);
    }
}
