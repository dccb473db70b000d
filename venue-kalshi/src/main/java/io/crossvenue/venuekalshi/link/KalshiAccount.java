package io.crossvenue.venuekalshi.link;

import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;

/** An account at Kalshi and the hosts that serve it, for one session. */
public record KalshiAccount(
        VenueAccess access,
        Address trading,
        Address reads,
        Address marketStream,
        Address userStream,
        String keyId,
        SigningKey key) {
    private static final int HTTPS_PORT = 443;

    public Loop loop() {
        return access.loop();
    }

    public long clusterMicros() {
        return access.clockMicros().getAsLong();
    }

    HttpHeaders signed(Address host, HttpMethod method, String uri) {
        long millis = clusterMicros() / 1_000;
        return new DefaultHttpHeaders()
                .set(HttpHeaderNames.HOST, host.port() == HTTPS_PORT ? host.host() : host.toString())
                .set(SigningKey.ID_HEADER, keyId)
                .set(SigningKey.TIME_HEADER, millis)
                .set(SigningKey.SIGNATURE_HEADER, key.sign(millis, method.name(), uri));
    }
}
