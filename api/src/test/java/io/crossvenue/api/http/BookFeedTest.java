package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed on virtual time, with books that never change. */
class BookFeedTest {
    private final World world = new World(1);
    private final VirtualHost host = world.machine("router").start();
    private final Loop loop = host.newLoop("api");
    private final ScriptedFront front = new ScriptedFront();
    private final BookFeed feed = new BookFeed(new ApiThread(loop, front, host.newRandom()));
    private int sent;

    @ParameterizedTest
    @ValueSource(ints = {1, 49, 50, 99, 100})
    void aBookComesAboutOnceASecondBesideAsManyDeepOnesAsAreLetIn(int depth) {
        front.onBook = () -> CompletableFuture.completedFuture(
                new MergedBook(List.of(), List.of(), List.of(), MergedBook.Market.NONE));
        follow("plain", new BookFeed.Topic("C0", Outcome.YES, 10), countingThread());
        BookReaders others = new BookReaders(loop, feed);
        assertThatExceptionOfType(Refusal.class)
                .isThrownBy(() -> IntStream.rangeClosed(1, BookFeed.TOPICS_MAX)
                        .forEach(n -> follow("T" + n % 4, new BookFeed.Topic("C" + n, Outcome.YES, depth), others)));

        world.runFor(Duration.ofSeconds(20));

        assertThat(sent).isPositive();
        assertSoftly(promise -> promise.assertThat(sent).isGreaterThan(10));
    }

    private void follow(String trader, BookFeed.Topic topic, BookReaders thread) {
        feed.admit(trader, Set.of(topic));
        feed.follow(topic, thread);
    }

    /** The feed hands a thread one task for each book that it sends there. */
    private BookReaders countingThread() {
        Object counter = Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (proxy, method, given) -> sent++);
        return new BookReaders((Loop) counter, feed);
    }
}
