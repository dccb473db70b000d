package io.crossvenue.lab.cluster;

import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.lab.scenario.Timetable;
import io.crossvenue.venue.config.VenueEvent;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plays events on real venues, through their control APIs. It adds shards if it has an operator, and of the routers' other events only says what was due. */
public class VenueStage implements Timetable.Stage {
    private final JsonCalls calls;
    private final Map<String, URI> controls;
    private final @Nullable ScenarioOperator operator;
    private final Consumer<String> say;
    private final Map<String, CompletableFuture<?>> lastCalls = new HashMap<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();

    public VenueStage(
            JsonCalls calls, Map<String, URI> controls, @Nullable ScenarioOperator operator, Consumer<String> say) {
        this.operator = operator;
        this.calls = calls;
        this.controls = controls;
        this.say = say;
    }

    /** Starts the venues' fair prices with the traffic, so that each run of a seed meets the same ones. */
    public void startPrices(long startMicros) {
        controls.keySet().stream()
                .map(venue -> post(venue, new VenueEvent.Start(startMicros)))
                .toList()
                .forEach(JsonCalls::await);
    }

    /** Completes when the time is over and every event has been played and undone. Fails if one could not be. */
    public CompletableFuture<Void> over() {
        return over;
    }

    @Override
    public void warmupEnded() {}

    @Override
    public Runnable strike(ScenarioEvent.AtRouters fault) {
        say.accept("not played from here: " + JsonCalls.JSON.valueToTree(fault));
        return () -> {};
    }

    @Override
    public void play(String venue, VenueEvent event) {
        if (!(event instanceof VenueEvent.Undo)) {
            say.accept(
                    venue + ": " + JsonCalls.JSON.valueToTree(event).path("do").asText());
        }
        inTurn("venue " + venue, () -> post(venue, event));
    }

    @Override
    public void place(ScenarioEvent.Place change) {
        say.accept("not played from here: " + JsonCalls.JSON.valueToTree(change));
    }

    /** A listing is refused until its shard is open. */
    @Override
    public void addShard(NewShard added) {
        ScenarioOperator by = operator;
        if (by == null) {
            say.accept("not played from here: adding shard " + added.shard());
            return;
        }
        say.accept("adding shard " + added.shard() + ", with " + added.contracts() + " contracts");
        inTurn(
                "the placement",
                () -> by.insist("POST", "placement", Map.of("shards", Map.of("total", added.shard() + 1))));
        JsonCalls.Csv sheet = new JsonCalls.Csv(added.names().stream()
                .map(name -> name + "," + added.shard() + "\n")
                .collect(Collectors.joining("", "name,shard\n", "")));
        inTurn("the placement", () -> by.insist("POST", "contracts", sheet));
    }

    @Override
    public void timeOver() {
        CompletableFuture<?>[] pending = lastCalls.values().toArray(CompletableFuture<?>[]::new);
        var unused = CompletableFuture.allOf(pending).thenRun(() -> over.complete(null));
    }

    /** Makes the call after earlier ones to the same process, without holding up the timetable. */
    void inTurn(String process, Supplier<CompletableFuture<?>> call) {
        CompletableFuture<?> earlier = lastCalls.getOrDefault(process, CompletableFuture.completedFuture(null));
        lastCalls.put(process, earlier.thenCompose(done -> call.get()).whenComplete((done, failure) -> {
            if (failure != null) {
                over.completeExceptionally(failure);
            }
        }));
    }

    private CompletableFuture<?> post(String venue, VenueEvent event) {
        return calls.start("POST", controls.get(venue) + "/events", null, event);
    }
}
