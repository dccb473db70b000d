package io.crossvenue.venue;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.book.BestWatcher;
import io.crossvenue.venue.book.Matcher;
import io.crossvenue.venue.child.FinishedChildren;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.ListingSettings;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.feed.BinarySubscriber;
import io.crossvenue.venue.feed.Feed;
import io.crossvenue.venue.gateway.OrderGateway;
import io.crossvenue.venue.gateway.OrderPort;
import io.crossvenue.venue.kalshi.AccountOrders;
import io.crossvenue.venue.kalshi.KalshiPort;
import io.crossvenue.venue.kalshi.MarketStream;
import io.crossvenue.venue.market.FairPrices;
import io.crossvenue.venue.market.GivenBooks;
import io.crossvenue.venue.market.Makers;
import io.crossvenue.venue.market.MarketDriver;
import io.crossvenue.venue.record.OthersPrices;
import io.crossvenue.venue.record.RecordReplay;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.record.StandingPrices;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.InForce;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Reply;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One simulated venue, on real or virtual time. Construct it outside any loop. After that, call everything but the
 * addresses on {@link #loop}. Bad input throws {@link IllegalArgumentException}, or {@link NoSuchElementException} for
 * an unknown contract, and changes nothing.
 */
public final class Venue {
    private static final long BALANCE_NS = 100_000_000;
    private static final long STATS_NS = TimeUnit.SECONDS.toNanos(1);

    private final Context context;
    private final FinishedChildren finished;
    private final Account account = new Account();
    private final Recorder recorder;
    private final Feed feed;
    private final StandingPrices standingPrices;
    private final OthersPrices othersPrices;
    private final Makers makers;
    private final Engine engine;
    private final OrderPort gateway;
    private final MarketDriver market;
    private final GivenBooks givenBooks;
    private Account.@Nullable Balance toldBalance;
    private final Address fixAddress;
    private final Address feedAddress;
    private long undoCount;
    private long recordedUpdates;

    /** Reads any existing record, and binds both ports. */
    public Venue(Host host, VenueConfig config) {
        context = new Context(host, config);
        Path record = config.record();
        Disk.File file = host.disk().open(record);
        finished = new FinishedChildren(host.disk(), record.resolveSibling(record.getFileName() + ".index"));
        boolean kalshi = config.venue().protocol() == VenueSettings.Protocol.KALSHI;
        AccountOrders orders = new AccountOrders(context);
        RecordReplay earlier =
                new RecordReplay(context, file, finished, account, kalshi ? orders : new RecordReplay.Witness() {});
        recorder = new Recorder(context, file);

        FairPrices fair = new FairPrices(config.seed(), config.contracts(), config.venueCount(), config.market());
        feed = new Feed(context, contract -> fair.listed(contract, config.venueIndex()));
        standingPrices = new StandingPrices(context, feed.books(), recorder);
        feed.books().alsoTell(standingPrices);
        othersPrices = new OthersPrices(context, feed, recorder);
        feed.books().alsoTell(othersPrices);
        makers = new Makers(context, feed.books(), fair, this::matcher);

        engine = new Engine(context, feed.books(), makers, recorder, finished, account, this::unasked);
        gateway = kalshi
                ? new KalshiPort(context, engine, recorder, account, feed, orders)
                : new OrderGateway(context, engine, recorder);
        market = new MarketDriver(context, fair, makers, matcher(), feed);
        givenBooks = new GivenBooks(context, feed.books(), makers, matcher());

        config.venue().listings().forEach((symbol, terms) -> {
            if (context.contract(symbol) < 0) {
                throw new IllegalArgumentException("listings names " + symbol + ", which is no contract");
            }
            feed.books()
                    .listings()
                    .change(context.contract(symbol), terms, config.market().updatesPerSec() > 0);
        });
        loop().execute(() -> start(earlier));
        Network network = host.network(config.tls());
        fixAddress = network.listen(loop(), config.fix(), gateway::accept).address();
        feedAddress = feed.listen(
                        network,
                        (loop, registry) -> kalshi
                                ? new MarketStream(context, loop, registry).handler()
                                : new BinarySubscriber(registry))
                .address();
    }

    public Loop loop() {
        return context.loop();
    }

    public Address fixAddress() {
        return fixAddress;
    }

    public Address feedAddress() {
        return feedAddress;
    }

    public void setBook(String symbol, OtherOrders orders) {
        givenBooks.set(contract(symbol), orders);
    }

    public void watchBest(BestWatcher watcher) {
        feed.books()
                .alsoTell((contract, bid, price, size) -> watcher.best(
                        context.config().contractName(contract),
                        feed.books().side(contract, true).othersBest(),
                        feed.books().side(contract, false).othersBest()));
    }

    public void setFaults(Faults change) {
        context.inForce().change(change);
    }

    public void setSettings(SettingsChange change) {
        context.inForce().change(change);
        setCash(change.cash());
        recordState();
    }

    public void play(VenueEvent event) {
        if (event instanceof VenueEvent.Halt halt && halt.exchange() != null && !(gateway instanceof KalshiPort)) {
            throw new IllegalArgumentException("only a venue with protocol: kalshi has exchange shards");
        } else if (event instanceof VenueEvent.Jump jump) {
            market.jump(jump);
        } else if (event instanceof VenueEvent.Close close) {
            closeContract(contract(close.contract()));
        } else if (event instanceof VenueEvent.Resolve resolve) {
            resolve(
                    contract(resolve.contract()),
                    resolve.payout().movePointRight(4).intValueExact());
        } else if (event instanceof VenueEvent.SetSettings settings) {
            begin(event, this::obey);
            setCash(settings.set().cash());
        } else if (event instanceof VenueEvent.SetListing listing) {
            setListing(contract(listing.contract()), listing.set());
            recordState();
        } else if (event instanceof VenueEvent.Start start) {
            market.startAt(start.startMicros());
        } else if (event instanceof VenueEvent.Resend) {
            gateway.requestResend();
            recordState();
        } else if (event instanceof VenueEvent.FeedGap) {
            feed.skipNextChanges();
            recordState();
        } else if (event instanceof VenueEvent.Phantom phantom) {
            begin(feed.phantoms().priced(contract(phantom.contract()), phantom), this::showPhantoms);
        } else if (event instanceof VenueEvent.CancelByHand cancel) {
            cancelByHand(cancel);
        } else if (event instanceof VenueEvent.Undo) {
            undoCount++;
            context.inForce().endAll();
            showPhantoms();
            obey();
        } else {
            begin(event, this::obey);
        }
    }

    /** What its support desk would say that the child traded. */
    public List<Reply.Trade> tradesOf(String childId) {
        return engine.tradesOf(childId);
    }

    /** The ids of the children that had entered by this true time, and have since been cancelled by hand. */
    public List<String> cancelledByHand(long enteredByMicros) {
        return engine.cancelledByHand().stream()
                .filter(child ->
                        child.history().enteredMicros() <= context.clock().fromTrue(enteredByMicros))
                .map(VenueChild::id)
                .toList();
    }

    public VenueStats stats() {
        return new VenueStats(
                feed.updates(),
                recorder.count("order"),
                recorder.count("fill"),
                recorder.count("cancel"),
                recorder.count("query"),
                engine.openCount(),
                gateway.connectionCount(),
                account.cash());
    }

    /** Brings the record up to date, for a reader that will not wait. */
    public void flushRecord() {
        recordStats();
        recorder.flush();
    }

    /** Closes its files. Call it once the loop has stopped. */
    public void closeFiles() {
        recorder.close();
        finished.close();
    }

    private void start(RecordReplay earlier) {
        recorder.start();
        recordState();
        earlier.closedContracts().stream()
                .mapToInt(context::contract)
                .filter(contract -> contract >= 0)
                .forEach(feed.books()::markClosed);
        earlier.payouts().forEach(feed::resolved);
        setCash(account.cash() == null ? context.config().venue().cash() : null);
        engine.resume(earlier);
        market.wake();
        feed.start();
        recordStatsEachSecond();
    }

    private void begin(VenueEvent event, Runnable effect) {
        context.inForce().begin(event);
        if (event instanceof VenueEvent.Lasting lasting && lasting.forSec() != null) {
            long undoCountThen = undoCount;
            loop().schedule(Context.nanos(1000 * lasting.forSec()), () -> {
                if (undoCount == undoCountThen) {
                    context.inForce().end(event);
                    effect.run();
                }
            });
        }
        effect.run();
    }

    /** Brings each part into line with the events in force. */
    private void obey() {
        InForce inForce = context.inForce();
        if (inForce.has(VenueEvent.Cut.class)) {
            gateway.dropConnections();
        }
        givenBooks.resumeUnlessHalted();
        gateway.stall(inForce.has(VenueEvent.Stall.class));
        feed.halt(inForce.halted());
        feed.freeze(inForce.has(VenueEvent.FeedFreeze.class));
        Integer sessions = inForce.settings().sessions();
        if (sessions != null && !sessions.equals(context.config().venue().sessions())) {
            feed.allowAtLeast(sessions);
        }
        recordState();
        market.wake();
    }

    /** It records no change of state, which would excuse the desk from finding the best price for a while. */
    private void showPhantoms() {
        feed.phantoms().show(context.inForce().all(VenueEvent.Phantom.class));
        othersPrices.phantomsChanged();
    }

    private void cancelByHand(VenueEvent.CancelByHand cancel) {
        if (cancel.contract() == null) {
            engine.cancelByHand(child -> true);
        } else {
            int contract = contract(cancel.contract());
            engine.cancelByHand(child -> child.contract() == contract);
        }
    }

    private void setListing(int contract, ListingSettings change) {
        boolean quoted = context.inForce().updatesPerSec() > 0;
        feed.termsChanged(
                contract,
                feed.books().listings().change(contract, change, quoted).published());
    }

    private void closeContract(int contract) {
        if (feed.books().trading(contract) == Trading.OPEN) {
            recorder.contractClosed(context.config().contractName(contract));
            engine.cancelAll(child -> child.contract() == contract, Reply.Reason.CLOSED);
            makers.leave(contract);
            feed.books().markClosed(contract);
            feed.closed(contract);
        }
    }

    private void resolve(int contract, int payout) {
        closeContract(contract);
        if (feed.books().trading(contract) == Trading.CLOSED) {
            long paidMicros = account.resolve(contract, payout);
            recorder.resolved(context.config().contractName(contract), payout, account.netYes(contract), paidMicros);
            recorder.flush(); // The feed must not announce a result that a restart would forget.
            feed.resolved(contract, payout);
        }
    }

    private void setCash(@Nullable BigDecimal dollars) {
        if (dollars != null) {
            account.setCash(dollars);
            recorder.cashSet(dollars);
        }
        if (toldBalance == null) {
            tellBalance();
        }
    }

    private void tellBalance() {
        Account.Balance balance = account.balance();
        if (balance != null && !balance.equals(toldBalance)) {
            recorder.balanceTold(balance.freeMicros());
        }
        toldBalance = balance;
        if (balance != null) {
            gateway.tell(balance);
            loop().schedule(BALANCE_NS, this::tellBalance);
        }
    }

    private void recordStatsEachSecond() {
        recordStats();
        loop().schedule(STATS_NS, this::recordStatsEachSecond);
    }

    private void recordState() {
        recorder.state(context.inForce());
    }

    private void recordStats() {
        standingPrices.recordAll();
        if (feed.updates() > recordedUpdates) {
            recorder.stats(feed.updates() - recordedUpdates);
            recordedUpdates = feed.updates();
        }
    }

    private void unasked(VenueChild child, EngineReport report) {
        gateway.unasked(child, report);
    }

    private Matcher matcher() {
        return engine.matcher();
    }

    private int contract(String symbol) {
        int contract = context.contract(symbol);
        if (contract < 0) {
            throw new NoSuchElementException("there is no contract " + symbol);
        }
        return contract;
    }
}
