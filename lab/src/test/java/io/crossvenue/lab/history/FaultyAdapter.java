package io.crossvenue.lab.history;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.lab.policy.ForwardingAdapter;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.venuefix.FixAdapter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One router's built-in adapter, with troubles that a test can cause at alder. */
final class FaultyAdapter extends ForwardingAdapter {
    /** It throws once, at the next such step: {@code orders} or {@code feed}, a dot, and a method's name or {@code timer}. */
    String throwsAt = "";

    /** While this is set, its order sessions close, and new ones close before their logon. */
    boolean orderPortCut;

    /** While this is set, its order sessions log on, but close 3 s after a cancel or query, none of which they write. */
    boolean passesOnlyLogons;

    /** While this is set, its feed passes on no heartbeat. */
    boolean feedSilent;

    /** Every report that its order sessions hear goes through this. */
    UnaryOperator<VenueReport> reportsAs = UnaryOperator.identity();

    /** And every child in a list goes through this. */
    UnaryOperator<ListedChild> listsAs = UnaryOperator.identity();
    /** Its order sessions say that alder gives no lists. */
    boolean cannotList;

    /** Alder refuses the logons of shards from this one on, and does not say why. */
    int grantedShards = Integer.MAX_VALUE;

    FaultyAdapter() {
        super(new FixAdapter());
    }

    /** Only an adapter on the shard's own thread is asked for fences. */
    @Override
    public boolean ordersRunApart() {
        return !throwsAt.equals("orders.fence");
    }

    @Override
    public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener listener) {
        if (!venue.address().name().equals("alder")) {
            return super.openOrders(venue, shard, listener);
        }
        OrderSession session = super.openOrders(watched("orders", venue), shard, altered(listener));
        if (shard >= grantedShards) {
            venue.loop().schedule(0, session::close);
        }
        venue.loop().schedule(0, () -> cutWhenAsked(venue.loop(), session));
        return watched("orders", OrderSession.class, losingMessages(venue.loop(), session));
    }

    private OrderSession.Listener altered(OrderSession.Listener listener) {
        return proxy(OrderSession.Listener.class, (proxy, method, given) -> {
            switch (method.getName()) {
                case "report" -> listener.report(reportsAs.apply((VenueReport) given[0]));
                case "reports" ->
                    listener.reports(((List<?>) given[0])
                            .stream()
                                    .map(VenueReport.class::cast)
                                    .map(reportsAs)
                                    .toList());
                case "statusPage" -> {
                    StatusPage page = (StatusPage) given[0];
                    List<ListedChild> children =
                            page.children().stream().map(listsAs).toList();
                    listener.statusPage(new StatusPage(
                            page.requestId(), page.atMicros(), page.asOfMicros(), children, page.nextCursor()));
                }
                case "correctionPage" -> {
                    CorrectionPage page = (CorrectionPage) given[0];
                    List<VenueReport.Found> reports = page.reports().stream()
                            .map(reportsAs.andThen(VenueReport.Found.class::cast))
                            .toList();
                    listener.correctionPage(
                            new CorrectionPage(page.requestId(), page.atMicros(), reports, page.cursor()));
                }
                default -> call(method, listener, given);
            }
            return null;
        });
    }

    private OrderSession losingMessages(Loop loop, OrderSession session) {
        return proxy(OrderSession.class, (proxy, method, given) -> {
            if (passesOnlyLogons && List.of("cancel", "query").contains(method.getName())) {
                loop.schedule(3_000_000_000L, session::close);
                return null;
            }
            return call(method, session, given);
        });
    }

    @Override
    public FeedSession openFeed(VenueAccess venue, FeedSession.Listener listener) {
        return venue.address().name().equals("alder")
                ? watched("feed", FeedSession.class, super.openFeed(watched("feed", venue), silenceable(listener)))
                : super.openFeed(venue, listener);
    }

    private FeedSession.Listener silenceable(FeedSession.Listener listener) {
        return proxy(
                FeedSession.Listener.class,
                (proxy, method, given) ->
                        feedSilent && method.getName().equals("caughtUp") ? null : call(method, listener, given));
    }

    private void cutWhenAsked(Loop loop, OrderSession session) {
        if (orderPortCut) {
            session.close();
        } else {
            loop.schedule(100_000_000, () -> cutWhenAsked(loop, session));
        }
    }

    private VenueAccess watched(String session, VenueAccess venue) {
        step(session + ".open");
        venue.loop().schedule(200_000_000, () -> step(session + ".timer"));
        venue.loop().execute(() -> step(session + ".task"));
        Network network = new Network() {
            @Override
            public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
                return venue.network().listen(loop, address, handlers);
            }

            @Override
            public void connect(Loop loop, Address address, Connection.Handler handler) {
                venue.network().connect(loop, address, watched(session, Connection.Handler.class, handler));
            }
        };
        return new VenueAccess(venue.address(), venue.loop(), network, venue.logonName(), venue.clockMicros());
    }

    private <T> T watched(String session, Class<T> type, T target) {
        return proxy(type, (proxy, method, given) -> {
            step(session + "." + method.getName());
            if (cannotList && method.getName().equals("guarantees")) {
                return new Guarantees(Guarantees.ALL.finalities(), Guarantees.ALL.selfTrades(), false, true);
            }
            return call(method, target, given);
        });
    }

    static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object call(Method method, Object target, Object[] given) throws Throwable {
        try {
            return method.invoke(target, given);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private void step(String name) {
        if (name.equals(throwsAt)) {
            throwsAt = "";
            throw new IllegalStateException("a mistake at " + name);
        }
    }
}
