package io.crossvenue.api.http;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The desk as the manual describes it: a table of values, in which an edit sets the cells that it mentions. */
final class PlainDesk {
    /** By row and column, as in {@code trader ann position}. A fee's row ends with the day on which it starts. */
    final Map<String, String> cells = new TreeMap<>();

    /** The holder of each valid key. */
    final Map<String, String> keys = new TreeMap<>();

    final Set<String> revoked = new TreeSet<>();

    /** The traders all of whose keys have been taken since this copy was made. */
    final Set<String> cleared = new TreeSet<>();

    PlainDesk copy() {
        PlainDesk copy = new PlainDesk();
        copy.cells.putAll(cells);
        copy.keys.putAll(keys);
        copy.revoked.addAll(revoked);
        return copy;
    }

    void clear(String row) {
        cells.keySet().removeIf(cell -> cell.startsWith(row + " "));
    }

    void setSymbol(String listing, String symbol) {
        if (!symbol.equals(cells.put("symbol " + listing, symbol))) {
            clear("terms " + listing);
        }
    }

    void give(String trader, String key) {
        if (!revoked.contains(key)) {
            keys.put(key, trader);
        }
    }

    void revoke(String key) {
        keys.remove(key);
        revoked.add(key);
    }

    void revokeAll(String trader) {
        keysOf(trader).forEach(this::revoke);
        cleared.add(trader);
    }

    List<String> keysOf(String trader) {
        return keys.keySet().stream()
                .filter(key -> keys.get(key).equals(trader))
                .toList();
    }

    /** One part of what a listing charges on that day: its own, or else the last that its venue's edits mention. */
    String fee(String contract, String venue, int day, String part) {
        String value = cells.get("terms " + contract + " " + venue + " " + part);
        for (int from = day; value == null; from--) {
            value = cells.get("fee " + venue + " " + from + " " + part);
        }
        return value;
    }
}
