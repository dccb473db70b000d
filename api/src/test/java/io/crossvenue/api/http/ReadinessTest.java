package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.ApiThread;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private long nowNs;

    @Test
    void aRouterIsNotReadyWhileOneOfItsThreadsHasNoLeader() {
        assertThat(serve(thread(true, true), thread(true, true))).isTrue();
        assertThat(serve(thread(true, true), thread(false, true))).isFalse();
    }

    @Test
    void aThreadThatIsTooBusyToSayDoesNotMakeItUnready() {
        assertThat(serve(thread(true, true), thread(false, false))).isTrue();
    }

    @Test
    void norDoesOneWhoseNewsOfTheLeadersIsOldBecauseItsTurnWasLong() {
        ApiThread behind = thread(false, true);
        nowNs += 2_000_000_000L;

        assertThat(serve(thread(true, true), behind)).isTrue();
    }

    private static boolean serve(ApiThread... threads) {
        return StatusCalls.allServe(List.of(threads)).join();
    }

    private ApiThread thread(boolean ready, boolean runsTasks) {
        Loop loop = fake(Loop.class, (self, method, args) -> {
            if (runsTasks && method.getName().equals("execute")) {
                ((Runnable) args[0]).run();
            }
            return method.getName().equals("nowNs") ? nowNs : null;
        });
        return new ApiThread(
                loop,
                fake(
                        Front.class,
                        (self, method, args) -> ready || method.getName().equals("knowsKeys")),
                new Random(1));
    }

    private static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
