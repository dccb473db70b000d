package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Invariant;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Says which part of a leader answers each kind of call. A handler runs once the caller's key has been checked. */
public final class CallHandlers {
    private final Map<Class<? extends Call>, BiConsumer<Caller, Call>> handlers = new HashMap<>();

    public <C extends Call> void on(Class<C> kind, BiConsumer<Caller, C> handler) {
        Invariant.check(!handlers.containsKey(kind), "a call has two handlers");
        handlers.put(kind, (caller, call) -> handler.accept(caller, kind.cast(call)));
    }

    public void dispatch(Caller caller) {
        Call call = caller.envelope().call();
        Objects.requireNonNull(handlers.get(call.getClass()), "no leader answers this call")
                .accept(caller, call);
    }
}
