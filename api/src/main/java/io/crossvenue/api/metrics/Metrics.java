package io.crossvenue.api.metrics;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.ArchiveEvent;
import io.crossvenue.router.front.Front;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One router's Prometheus metrics. No label names a trader, a contract or an order. Any thread may call it. */
public final class Metrics implements AutoCloseable {
    private static final Duration[] BUCKETS = IntStream.of(
                    1, 2, 5, 10, 25, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 5_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private static final List<String> KNOWN_EVENTS = Stream.<Enum<?>[]>of(
                    RouterEvent.values(), RoutingEvent.values(), ReplicationEvent.values(), ArchiveEvent.values())
            .flatMap(Stream::of)
            .map(Host::nameOf)
            .toList();

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final ClusterGauges cluster = new ClusterGauges(registry);
    private final LatencySeries latency = new LatencySeries();
    private final JvmGcMetrics collections = new JvmGcMetrics();
    private final Map<Status, Counter> finished = new EnumMap<>(Status.class);
    private final Supplier<Map<String, Long>> events;
    private final Set<String> countedEvents = new HashSet<>();
    private final Timer timeToDone;
    private Map<String, Long> eventCounts = Map.of();

    /** @param events how often each rare branch has been taken */
    public Metrics(Supplier<Map<String, Long>> events) {
        this.events = events;
        timeToDone = Timer.builder("crossvenue.time.to.done")
                .description("An ioc order's acceptance until its final state, on its leader's clock")
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
        Stream.of(Status.values())
                .filter(Status::isFinal)
                .forEach(status -> finished.put(
                        status,
                        Counter.builder("crossvenue.orders.finished")
                                .description("Orders that finished on this router's replicas")
                                .tag("status", status.name().toLowerCase(Locale.ROOT))
                                .register(registry)));
        Stream.of(
                        collections,
                        new JvmMemoryMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics(),
                        new FileDescriptorMetrics())
                .forEach(binder -> binder.bindTo(registry));
    }

    public LatencySeries latency() {
        return latency;
    }

    public Timer requests(String operation, int status) {
        return Timer.builder("crossvenue.http.requests")
                .description("HTTP requests, from their headers to their answer")
                .tags("operation", operation, "status", Integer.toString(status))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }

    public void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("crossvenue." + name, value).description(description).register(registry);
    }

    public void finished(Order order) {
        Objects.requireNonNull(finished.get(order.status())).increment();
        if (order.terms().immediate()) {
            // The two times may be from two leaders' clocks.
            long micros = Math.max(0, order.updatedAtMicros() - order.createdAtMicros());
            timeToDone.record(micros, TimeUnit.MICROSECONDS);
            latency.record(micros);
        }
    }

    /**
     * The text format. It takes milliseconds, so keep it off the loops.
     *
     * @param led the shards that this router leads
     */
    public synchronized String scrape(
            boolean serving, List<Front.ReplicaView> replicas, List<ShardHealth> led, Desk desk) {
        cluster.update(serving, replicas, led, desk);
        eventCounts = events.get();
        // Prometheus sees no increase in a series that first appears at 1.
        Stream.concat(KNOWN_EVENTS.stream(), eventCounts.keySet().stream())
                .filter(countedEvents::add)
                .forEach(event -> FunctionCounter.builder(
                                "crossvenue.events", this, all -> all.eventCounts.getOrDefault(event, 0L))
                        .description("Rare branches taken")
                        .tag("event", event)
                        .register(registry));
        return registry.scrape();
    }

    @Override
    public void close() {
        collections.close();
        registry.close();
    }
}
