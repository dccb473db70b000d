package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ApiEventLoopTest {
    private static final int TASKS = 500;

    private int reads;
    private int polls;
    private Runnable onNextRead = () -> {};

    private final ApiEventLoop loop =
            new ApiEventLoop(null, task -> new Thread(task).start(), executor -> {
                IoHandler real = NioIoHandler.newFactory().newHandler(executor);
                return (IoHandler) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {IoHandler.class}, (proxy, method, arguments) -> {
                            if (method.getName().equals("run")) {
                                read();
                            }
                            return method.invoke(real, arguments);
                        });
            }) {
                @Override
                protected Runnable pollTask() {
                    polls++;
                    return super.pollTask();
                }
            };

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void theHttpPortRunsOnSuchLoops() {
        try (TestServer server = new TestServer()) {
            assertThat(server.eventLoop.getClass()).isEqualTo(ApiEventLoop.class);
        }
    }

    @Test
    void allTheWorkThatOneReadBringsIsDoneBeforeTheNext() {
        Set<Integer> readsSeen = new HashSet<>();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop.execute(() -> onNextRead = () -> {
            for (int task = 0; task < TASKS; task++) {
                loop.execute(() -> {
                    readsSeen.add(reads);
                    LockSupport.parkNanos(50_000);
                });
            }
            loop.execute(() -> done.complete(true));
        });

        done.join();

        assertThat(readsSeen).hasSize(1);
    }

    @Test
    void aTaskThatKeepsAddingItselfLetsTheSocketsBeRead() {
        CompletableFuture<Integer> done = new CompletableFuture<>();

        loop.execute(() -> repeatUntilRead(reads + 3, done));

        assertThat(done).succeedsWithin(1, TimeUnit.MINUTES);
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void theSocketsAreReadBetweenTwoTicksOfATimer() {
        CompletableFuture<Integer> readsBetween = new CompletableFuture<>();

        loop.schedule(
                () -> {
                    int before = reads;
                    loop.execute(() -> LockSupport.parkNanos(50_000));
                    loop.schedule(() -> readsBetween.complete(reads - before), 0, TimeUnit.SECONDS);
                },
                0,
                TimeUnit.SECONDS);

        assertThat(readsBetween.join()).isPositive();
    }

    @Test
    void aTaskForTheEndOfTheTurnDoesNotMakeTheLoopSpin() {
        CompletableFuture<Integer> pollsBetween = new CompletableFuture<>();

        loop.execute(() -> {
            int before = polls;
            loop.executeAfterEventLoopIteration(() -> pollsBetween.complete(polls - before));
        });

        assertThat(pollsBetween.join()).isLessThan(3);
    }

    private void repeatUntilRead(int wanted, CompletableFuture<Integer> done) {
        if (reads < wanted) {
            loop.execute(() -> repeatUntilRead(wanted, done));
        } else {
            done.complete(reads);
        }
    }

    private void read() {
        reads++;
        Runnable work = onNextRead;
        onNextRead = () -> {};
        work.run();
    }
}
