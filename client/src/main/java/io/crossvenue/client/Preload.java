package io.crossvenue.client;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLContext;

/** TLS, JSON and the reading of arguments each take about a quarter of a command's time to start, so they start side by side. */
public final class Preload {
    private Preload() {}

    /** A failure is ignored here, since the command meets it again. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void begin() {
        List.<Callable<?>>of(
                        () -> SSLContext.getDefault().createSSLEngine(),
                        () -> ApiClient.JSON.writeValueAsBytes(ApiClient.JSON.readTree("{\"a\":[1]}")))
                .forEach(ForkJoinPool.commonPool()::submit);
    }
}
