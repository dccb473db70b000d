package io.crossvenue.core.order;

/**
 * An order's id is its cluster's identity, two digits of its shard and its number there, in base 36. A child's id adds
 * a hyphen and its place among its parent's children, from 1.
 */
public record OrderIds(String cluster, int shard) {
    private static final int RADIX = 36;
    private static final int PLACE_DIGITS_MAX = 9;

    /** The shard that holds a contract. Stored data depends on it, so it may never change. */
    public static int shardOfContract(String contract, int shards) {
        return (int) (((contract.hashCode() * 0x9E3779B97F4A7C15L) >>> 33) % shards);
    }

    /** The shard in an id of this cluster, or -1. */
    public static int shardOfOrder(String cluster, String orderId) {
        int start = cluster.length();
        return orderId.startsWith(cluster) && orderId.length() > start + 2
                ? (int) digits(orderId, start, start + 2)
                : -1;
    }

    public static String child(String orderId, int place) {
        return orderId + "-" + place;
    }

    /** The place that {@link #child} wrote into this id, or 0 if it wrote none. */
    public static int placeOf(String childId) {
        int start = childId.indexOf('-') + 1;
        int length = childId.length();
        if (start == 0 || start == length || length - start > PLACE_DIGITS_MAX || childId.charAt(start) == '0') {
            return 0;
        }
        int place = 0;
        for (int i = start; i < length; i++) {
            int digit = childId.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return 0;
            }
            place = 10 * place + digit;
        }
        return place;
    }

    public static String parentOf(String childId) {
        return childId.substring(0, Math.max(childId.indexOf('-'), 0));
    }

    public String of(long number) {
        int digits = 1;
        for (long rest = number / RADIX; rest > 0; rest /= RADIX) {
            digits++;
        }
        char[] id = new char[cluster.length() + 2 + digits];
        cluster.getChars(0, cluster.length(), id, 0);
        write(shard, id, cluster.length(), cluster.length() + 2);
        write(number, id, cluster.length() + 2, id.length);
        return new String(id);
    }

    /** The number in an id of this shard, or -1. */
    public long number(String orderId) {
        int start = cluster.length() + 2;
        boolean ours = shardOfOrder(cluster, orderId) == shard && orderId.charAt(start) != '0';
        return ours ? digits(orderId, start, orderId.length()) : -1;
    }

    private static void write(long value, char[] id, int from, int to) {
        long rest = value;
        for (int i = to - 1; i >= from; i--, rest /= RADIX) {
            id[i] = Character.toUpperCase(Character.forDigit((int) (rest % RADIX), RADIX));
        }
    }

    private static long digits(String text, int from, int to) {
        long value = to - from <= 12 ? 0 : -1;
        for (int i = from; i < to && value >= 0; i++) {
            char c = text.charAt(i);
            value = c >= '0' && c <= 'Z' && Character.digit(c, RADIX) >= 0
                    ? value * RADIX + Character.digit(c, RADIX)
                    : -1;
        }
        return value;
    }
}
