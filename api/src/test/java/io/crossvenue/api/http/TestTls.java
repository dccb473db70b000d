package io.crossvenue.api.http;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.platform.Tls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLSocketFactory;

/** A new certificate for a server, and clients that trust it. */
record TestTls(Tls server, SSLSocketFactory clients) {
    static TestTls in(Path folder) throws IOException {
        RouterConfig config = RouterConfig.read(Files.writeString(folder.resolve("cluster.yaml"), """
                routers: [{peer: "127.0.0.1:1", http: "127.0.0.1:2", fix: "127.0.0.1:3", dataDir: data}]
                venues: {alder: {orders: "127.0.0.1:4", feed: "127.0.0.1:5", finality: ordered, fee: {}}}
                tls: true
                """));
        ClusterInit.inPlace(config);
        Tls tls = config.httpTls(0);
        JdkSslContext trusting = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(config.credentials().authority().toFile())
                .build();
        return new TestTls(tls, trusting.context().getSocketFactory());
    }
}
