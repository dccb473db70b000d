package io.crossvenue.router.shard.history;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.venue.ListedChild;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The children in a venue's lists that the log cannot account for, summed up so that each is told of once. */
final class UnknownChildren {
    /** Open children are listed first. Past this many others, the venue's own record is the better source. */
    private static final int ENDED_MAX = 10_000;

    private static final int NAMED_MAX = 5;

    private final String summary;
    private Map<String, ListedChild> listed = new LinkedHashMap<>();
    private Map<String, ListedChild> listedBefore = Map.of();
    private int ended;
    private boolean anyOpen;

    private UnknownChildren(String summary) {
        this.summary = summary;
    }

    static UnknownChildren forgotten() {
        return new UnknownChildren(
                " that the log does not, with {filled} contracts filled that no order shows. Live ones are cancelled: ");
    }

    static UnknownChildren leftOver() {
        return new UnknownChildren(" still live after being settled by hand or outliving retention, with {filled}"
                + " contracts filled, which admin reconcile can check. Cancelling: ");
    }

    static String describe(ListedChild child) {
        return child.side().name().toLowerCase(Locale.ROOT) + " " + child.symbol() + ", "
                + (child.open() ? "live" : "ended") + ", " + Sizes.text(child.filled()) + " filled";
    }

    void add(ListedChild child) {
        listed.put(child.childId(), child);
        anyOpen |= child.open();
        ended += child.open() ? 0 : 1;
    }

    boolean anyOpen() {
        return anyOpen;
    }

    boolean full() {
        return ended >= ENDED_MAX;
    }

    /** Says which are new since the last list, or have filled more. Empty if none. */
    String endList() {
        List<ListedChild> news = listed.values().stream().filter(this::isNews).toList();
        String count = (full() ? "at least " : "") + news.size() + (news.size() == 1 ? " child" : " children");
        listedBefore = listed;
        listed = new LinkedHashMap<>();
        ended = 0;
        anyOpen = false;
        if (news.isEmpty()) {
            return "";
        }
        long filled = news.stream().mapToLong(ListedChild::filled).sum();
        return count
                + summary.replace("{filled}", Sizes.text(filled))
                + news.stream()
                        .limit(NAMED_MAX)
                        .map(child -> child.childId() + " (" + describe(child) + ")")
                        .collect(Collectors.joining("; "))
                + (news.size() > NAMED_MAX ? "; and more, which admin reconcile shows" : "");
    }

    private boolean isNews(ListedChild child) {
        ListedChild before = listedBefore.get(child.childId());
        return before == null || child.filled() > before.filled();
    }
}
