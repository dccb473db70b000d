package io.crossvenue.router.shard.history;

import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The live orders in a venue's lists that another cluster placed under this session's name. They are not cancelled,
 * because that cluster may still be trading, so an operator must hear of them.
 */
final class ForeignChildren {
    private static final int NAMED_MAX = 5;

    private final Host host;
    private final String cluster;
    private final Consumer<String> alert;
    private final Map<String, ListedChild> listed = new LinkedHashMap<>();
    private boolean anyBefore;

    /** The alert's text follows the venue's name. */
    ForeignChildren(Host host, String cluster, Consumer<String> alert) {
        this.host = host;
        this.cluster = cluster;
        this.alert = alert;
    }

    void page(List<ListedChild> children) {
        for (ListedChild child : children) {
            if (child.open() && !OrderIds.isOfCluster(cluster, child.childId())) {
                listed.put(child.childId(), child);
            }
        }
    }

    /** Alerts once for a run of lists that have any, so that a busy second cluster cannot crowd out other alerts. */
    void endList() {
        if (!listed.isEmpty()) {
            host.count(RouterEvent.FOREIGN_CHILD_LISTED);
            if (!anyBefore) {
                alert.accept(text());
            }
        }
        anyBefore = !listed.isEmpty();
        listed.clear();
    }

    private String text() {
        return "has " + listed.size() + (listed.size() == 1 ? " live order" : " live orders")
                + " that another cluster placed under this one's logon name. No kill switch or limit here covers such an"
                + " order, so cancel it at the venue: "
                + listed.values().stream()
                        .limit(NAMED_MAX)
                        .map(child -> child.childId() + " (" + UnknownChildren.describe(child) + ")")
                        .collect(Collectors.joining("; "))
                + (listed.size() > NAMED_MAX ? "; and more" : "");
    }
}
