package io.crossvenue.config;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes an adapter's jar the thread's context class loader whenever the adapter's code runs: in the router's calls, and
 * in the tasks and handlers that it gives to its loop and network. That is where {@code ServiceLoader} and most libraries
 * look for classes. Threads that the adapter starts inherit it.
 */
record JarContext(ClassLoader loader) {
    /** What an adapter implements. */
    private static final Set<Class<?>> ADAPTERS = Set.of(
            OrderSession.class, FeedSession.class, Connection.Handler.class, Runnable.class, BooleanSupplier.class);

    /** What it is lent, and can hand one of those to. */
    private static final Set<Class<?>> ROUTERS = Set.of(Loop.class, Network.class, Connection.class);

    /** Work that may throw. */
    interface Work<T, E extends Throwable> {
        T run() throws E;
    }

    <T extends @Nullable Object, E extends Throwable> T inside(Work<T, E> work) throws E {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(loader);
        try {
            return work.run();
        } finally {
            thread.setContextClassLoader(before);
        }
    }

    VenueAdapter around(VenueAdapter adapter) {
        return (VenueAdapter) proxy(VenueAdapter.class, adapter);
    }

    /** Anything that passes between the router and the adapter, in either direction. */
    private @Nullable Object passed(Class<?> type, @Nullable Object value) {
        if (value instanceof VenueAccess access) {
            return new VenueAccess(
                    access.address(),
                    (Loop) proxy(Loop.class, access.loop()),
                    (Network) proxy(Network.class, access.network()),
                    access.logonName(),
                    access.clockMicros());
        } else if (value == null || !(ADAPTERS.contains(type) || ROUTERS.contains(type))) {
            return value;
        }
        // A network needs its own kind of loop back.
        return ROUTERS.contains(type)
                        && Proxy.isProxyClass(value.getClass())
                        && Proxy.getInvocationHandler(value) instanceof Forwarder lent
                ? lent.target
                : proxy(type, value);
    }

    private Object proxy(Class<?> type, Object target) {
        return Proxy.newProxyInstance(loader, new Class<?>[] {type}, new Forwarder(this, target));
    }

    private record Forwarder(JarContext context, Object target) implements InvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments)
                throws Throwable {
            if (method.getName().equals("equals") && arguments != null) {
                return proxy == arguments[0];
            }
            for (int i = 0; arguments != null && i < arguments.length; i++) {
                arguments[i] = context.passed(method.getParameterTypes()[i], arguments[i]);
            }
            try {
                return context.passed(method.getReturnType(), context.inside(() -> method.invoke(target, arguments)));
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        }
    }
}
