package io.crossvenue.venuekalshi.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.URI;
import java.util.Base64;
import java.util.SplittableRandom;
import org.bouncycastle.jcajce.provider.digest.SHA1;

/**
 * A WebSocket client's handshake whose nonce and masks follow from its signed headers. They differ for each connection,
 * and yet a simulated run sends the same bytes every time, which it would not with Netty's own random numbers.
 */
final class SignedHandshake extends WebSocketClientHandshaker13 {
    private final SplittableRandom random;
    private final String nonce;

    SignedHandshake(String path, HttpHeaders signed, int frameBytesMax) {
        super(
                URI.create("ws://" + signed.get(HttpHeaderNames.HOST) + path),
                WebSocketVersion.V13,
                null,
                false,
                signed,
                frameBytesMax,
                true,
                false,
                -1);
        random = new SplittableRandom(signed.entries().toString().hashCode());
        byte[] bytes = new byte[16];
        random.nextBytes(bytes);
        nonce = Base64.getEncoder().encodeToString(bytes);
    }

    @Override
    protected FullHttpRequest newHandshakeRequest() {
        FullHttpRequest request = super.newHandshakeRequest();
        request.headers().set(HttpHeaderNames.SEC_WEBSOCKET_KEY, nonce).remove(HttpHeaderNames.ORIGIN);
        return request;
    }

    @Override
    protected void verify(FullHttpResponse response) {
        byte[] proof = new SHA1.Digest().digest((nonce + MAGIC_GUID).getBytes(US_ASCII));
        String given = response.headers().get(HttpHeaderNames.SEC_WEBSOCKET_ACCEPT);
        if (!response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)
                || !Base64.getEncoder().encodeToString(proof).equals(given)) {
            throw new WebSocketHandshakeException("the server did not accept the handshake");
        }
    }

    @Override
    protected WebSocketFrameEncoder newWebSocketEncoder() {
        return new WebSocket13FrameEncoder(random::nextInt);
    }
}
