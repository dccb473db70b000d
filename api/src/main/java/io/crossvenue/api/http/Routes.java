package io.crossvenue.api.http;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.HEAD;
import static io.vertx.core.http.HttpMethod.PATCH;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.http.Operation.Access;
import io.crossvenue.api.http.Problem.HttpCode;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.RefusalCode;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The API's table of contents, built once for each API thread. */
final class Routes {
    static final String ORDERS = "/v1/orders";
    /** Vert.x would drop such a part, so a revocation of one key with an empty id would revoke all. */
    private static final Pattern HOLLOW_PATH = Pattern.compile("(?i)/+v1(/.*)?/(\\.|%2e){0,2}(/.*)?");

    private static final int BODY_BYTES_MAX = 64 << 10;
    private static final int UPLOAD_BYTES_MAX = 16 << 20;

    private final Router router;
    private final ApiThread apiThread;
    private final List<ApiThread> allThreads;
    private final LocalRouter local;
    private final Capacity capacity;
    private final Metrics metrics;
    private final List<Served> served = new ArrayList<>();

    private record Served(HttpMethod method, Pattern paths) {}

    Routes(
            Vertx vertx,
            ApiThread apiThread,
            List<ApiThread> allThreads,
            LocalRouter local,
            Capacity capacity,
            Metrics metrics) {
        this.router = Router.router(vertx);
        this.apiThread = apiThread;
        this.allThreads = allThreads;
        this.local = local;
        this.capacity = capacity;
        this.metrics = metrics;
    }

    Handler<HttpServerRequest> build(StaticFiles files, Origins origins, BookFeed books) {
        OrderCalls orders = new OrderCalls(apiThread.front());
        RequestGate submits = trader(POST, ORDERS, OrderCalls.SUBMIT, orders::submit);
        trading(orders);
        streams(new BookReaders(apiThread.loop(), books));
        desk();
        cluster();
        open(files);
        refuse(400, new Problem(RefusalCode.INVALID, "the request's path, query or Host header is malformed"));
        refuse(
                404,
                new Problem(RefusalCode.NOT_FOUND, "there is nothing at this path; /v1/openapi.json lists the calls"));
        router.errorHandler(
                405,
                context -> new Problem(
                                HttpCode.WRONG_METHOD,
                                "this path does not take this method; /v1/openapi.json lists the calls")
                        .answer()
                        .send(context.response().putHeader(HttpHeaders.ALLOW, allowed(context.normalizedPath()))));
        return request -> {
            if (origins.answersPreflight(request)) {
                return;
            }
            // Most requests are submits, and matching routes would cost more than reading one.
            if (request.method().equals(POST) && request.uri().equals(ORDERS) && request.authority() != null) {
                submits.pass(request, null);
            } else if (isForAnotherRouter(request)) {
                new Problem(
                                HttpCode.WRONG_ROUTER,
                                "the call is for another router, and reached router " + local.id()
                                        + "; give that one's own address")
                        .answer()
                        .send(request.response());
            } else if (HOLLOW_PATH
                    .matcher(Objects.requireNonNullElse(request.path(), ""))
                    .matches()) {
                new Problem(RefusalCode.NOT_FOUND, "a part of the path is empty or only dots")
                        .answer()
                        .send(request.response());
            } else {
                router.handle(request);
            }
        };
    }

    /** A balancer may pass each call to another router, and a vouch or a pull acts on the one that gets it. */
    private boolean isForAnotherRouter(HttpServerRequest request) {
        String addressee = request.getHeader(LocalRouter.ADDRESSEE_HEADER);
        return addressee != null && !addressee.equals(Integer.toString(local.id()));
    }

    private void trading(OrderCalls orders) {
        MarketCalls market = new MarketCalls(apiThread);
        OrderListCalls lists = new OrderListCalls(apiThread.front(), capacity.searches());
        trader(GET, ORDERS, "listOrders", lists::list);
        trader(GET, "/v1/orders/:orderId", "getOrder", orders::get);
        // A cancel lowers risk, so it is never turned away, even in a batch. Each connection has one request at a time.
        add(
                DELETE,
                "/v1/orders/:orderId",
                new Operation("cancelOrder", Access.TRADER, null, BODY_BYTES_MAX, bare(orders::cancel)));
        CancelCalls cancels = new CancelCalls(apiThread.front());
        add(DELETE, ORDERS, new Operation("cancelOrders", Access.TRADER, null, BODY_BYTES_MAX, bare(cancels::cancel)));
        // Nor is a renewal, or a full router would cancel the orders of every bot.
        add(
                PUT,
                "/v1/leases/:name",
                new Operation("renewLease", Access.TRADER, null, BODY_BYTES_MAX, cancels::renewLease));
        trader(PATCH, "/v1/orders/:orderId", "amendOrder", orders::amend);
        OrderBatch batch = new OrderBatch(apiThread, capacity.requests());
        add(POST, "/v1/batch", new Operation("sendBatch", Access.TRADER, null, BODY_BYTES_MAX, batch::send));
        trader(GET, "/v1/orders/:orderId/explanation", "explainOrder", orders::explain);
        trader(GET, "/v1/books/:contract", "getBook", market::book);
        trader(POST, "/v1/quotes", "quoteOrder", market::quote);
        trader(GET, "/v1/contracts", "searchContracts", market::search);
        trader(GET, "/v1/contracts/:contract", "getContract", market::contract);
        trader(GET, "/v1/venues", "listVenues", market::venues);
        PositionCalls positions = new PositionCalls(apiThread.front());
        trader(GET, "/v1/positions", "listPositions", positions::list);
        operator(GET, "/positions", "sumPositions", positions::sum);
        operator(POST, "/traders/:trader/orders", "closeForTrader", positions::closeFor);
        add(
                GET,
                "/v1/admin/statement",
                new Operation(
                        "exportStatement",
                        Access.OPERATOR,
                        capacity.operatorExports(),
                        0,
                        call -> FillExport.statement(apiThread, call)));
        operator(GET, "/balances", "listBalances", positions::balances);
        operator(GET, "/removed-listings", "listRemovedListings", positions::removedListings);
        add(
                GET,
                "/v1/fills",
                new Operation(
                        "exportFills",
                        Access.TRADER,
                        capacity.exports(),
                        0,
                        call -> FillExport.fills(apiThread, call, call.trader().name())));
        add(
                GET,
                "/v1/admin/fills",
                new Operation(
                        "exportDeskFills",
                        Access.OPERATOR,
                        capacity.operatorExports(),
                        0,
                        call -> FillExport.fills(apiThread, call, "")));
        add(
                GET,
                "/v1/settlements",
                new Operation(
                        "exportSettlements",
                        Access.TRADER,
                        capacity.exports(),
                        0,
                        call -> FillExport.settlements(
                                apiThread, call, call.trader().name())));
        add(
                GET,
                "/v1/admin/settlements",
                new Operation(
                        "exportDeskSettlements",
                        Access.OPERATOR,
                        capacity.operatorExports(),
                        0,
                        call -> FillExport.settlements(apiThread, call, "")));
        operator(GET, "/orders", "listOpenOrders", lists::listOfDesk);
        add(
                GET,
                "/v1/admin/execution",
                new Operation(
                        "reportExecution",
                        Access.OPERATOR,
                        capacity.reports(),
                        0,
                        call -> ExecutionReportCall.ofDesk(apiThread.front(), call)));
        add(
                GET,
                "/v1/execution",
                new Operation(
                        "reportOwnExecution",
                        Access.TRADER,
                        capacity.ownReports(),
                        0,
                        call -> ExecutionReportCall.ofTrader(apiThread.front(), call)));
        operator(POST, "/orders/:orderId/resume", "resumeOrder", bare(orders::resume));
        operator(POST, "/children/:childId/settlement", "settleChild", orders::settleByHand);
    }

    private void streams(BookReaders books) {
        WebSockets sockets = new WebSockets(apiThread);
        Operation.Work ofTrader = call -> sockets.open(
                call,
                new OrderWebSocket(apiThread, capacity, call, call.trader().name()));
        Operation.Work ofDesk = call -> sockets.open(call, new OrderWebSocket(apiThread, capacity, call, ""));
        Operation.Work ofBooks = call -> sockets.open(call, new BookWebSocket(apiThread, capacity, call, books));
        add(GET, "/v1/stream", new Operation("streamOrders", Access.TRADER, capacity.streams(), 0, ofTrader));
        add(
                GET,
                "/v1/admin/stream",
                new Operation("streamDeskOrders", Access.OPERATOR, capacity.dropCopies(), 0, ofDesk));
        add(GET, "/v1/book-stream", new Operation("streamBooks", Access.TRADER, capacity.bookStreams(), 0, ofBooks));
    }

    private void desk() {
        DeskEditor editor = new DeskEditor(apiThread.front());
        RiskCalls risk = new RiskCalls(editor);
        ListingCalls listings =
                new ListingCalls(editor, apiThread.front()::clockMicros, new SymbolCheck(apiThread), local);
        TraderCalls traders = new TraderCalls(editor);
        trader(GET, "/v1/me", "whoAmI", traders::me);
        operator(GET, "/history", "listChanges", editor::history);
        DeskCopyCalls copies = new DeskCopyCalls(editor);
        operator(GET, "/copies", "listDeskCopies", copies::list);
        operator(POST, "/copies/pick", "pickDeskCopy", inTime(copies::pick));
        operator(GET, "/limits", "getLimits", risk::limits);
        operator(PATCH, "/limits", "setLimits", risk::setLimits);
        operator(PATCH, "/traders/:trader/limits", "setTraderLimits", risk::setTraderLimits);
        operator(GET, "/kills", "listKills", risk::kills);
        add(PUT, "/v1/admin/kills", new Operation("setKill", Access.STOPPER, null, BODY_BYTES_MAX, risk::setKill));
        operator(PATCH, "/venues/:venue", "setVenueTerms", listings::setVenueTerms);
        operator(DELETE, "/venues/:venue", "retireVenue", inTime(bare(listings::retireVenue)));
        operator(PUT, "/venues/:venue/fee", "setFee", listings::setFee);
        operator(DELETE, "/venues/:venue/fee/:from", "withdrawFee", bare(listings::withdrawFee));
        operator(PUT, "/contracts/:contract", "putContract", listings::putContract);
        operator(PATCH, "/contracts/:contract", "patchContract", listings::patchContract);
        operator(PATCH, "/contracts/:contract/listings/:venue", "setListingTerms", listings::setListingTerms);
        operator(
                DELETE, "/contracts/:contract/listings/:venue", "clearListingTerms", bare(listings::clearListingTerms));
        operator(
                POST,
                "/contracts/:contract/listings/:venue/confirmation",
                "confirmListing",
                bare(listings::confirmListing));
        ContractEndCalls ends = new ContractEndCalls(editor, apiThread.front());
        operator(POST, "/contracts/:contract/resolution", "resolveContract", ends::resolve);
        operator(DELETE, "/contracts/:contract/resolution", "withdrawResults", bare(ends::withdrawResults));
        operator(DELETE, "/contracts/:contract", "retireContract", bare(ends::retire));
        upload("/v1/admin/contracts", "uploadContracts", listings::upload);
        AdjustmentCalls adjustments = new AdjustmentCalls(editor, apiThread.front());
        operator(POST, "/adjustments", "bookAdjustment", adjustments::book);
        operator(GET, "/children/:childId/lost-fills", "checkLostFills", adjustments::checkLostFills);
        operator(DELETE, "/adjustments/:id", "undoAdjustment", bare(adjustments::undo));
        operator(GET, "/adjustments", "listAdjustments", adjustments::list);
        operator(GET, "/traders", "listTraders", traders::list);
        upload("/v1/admin/traders", "uploadTraders", traders::upload);
        operator(PUT, "/traders/:trader", "putTrader", traders::put);
        add(
                POST,
                "/v1/admin/traders/:trader/keys",
                new Operation("issueKey", Access.KEY_ISSUER, null, BODY_BYTES_MAX, traders::issueKey));
        operator(DELETE, "/traders/:trader/keys", "revokeAllKeys", bare(traders::revokeAllKeys));
        operator(DELETE, "/traders/:trader/keys/:keyId", "revokeKey", bare(traders::revokeKey));
    }

    private void cluster() {
        ClusterCalls cluster = new ClusterCalls(apiThread, local, metrics.latency());
        operator(GET, "/health", "getHealth", cluster::health);
        operator(GET, "/latency", "getLatency", cluster::latency);
        operator(POST, "/venues/:venue/waiver", "waiveVenue", cluster::waive);
        operator(POST, "/reopen", "reopen", inTime(cluster::reopen));
        operator(POST, "/handover", "handOver", inTime(cluster::handOver));
        add(
                POST,
                "/v1/admin/vouch",
                new Operation("vouchWithout", Access.RESCUER, null, BODY_BYTES_MAX, inTime(cluster::vouch)));
        PlacementCalls placement = new PlacementCalls(apiThread, local);
        operator(GET, "/placement", "getPlacement", placement::show);
        operator(POST, "/placement", "changePlacement", inTime(placement::change));
        PullCalls pull = new PullCalls(apiThread, local);
        add(
                POST,
                "/v1/admin/pull",
                new Operation("pullChildren", Access.RESCUER, null, BODY_BYTES_MAX, bare(pull::start)));
        add(GET, "/v1/admin/pull", new Operation("getPull", Access.RESCUER, null, 0, pull::report));
        operator(PUT, "/faults/isolate", "isolate", cluster::isolate);
        operator(PUT, "/faults/cut", "cutLink", cluster::cutLink);
        operator(PUT, "/faults/venue-isolate", "isolateFromVenues", cluster::isolateFromVenues);
        operator(PUT, "/faults/slow", "slowDown", cluster::slow);
        operator(PUT, "/faults/clock", "skewClock", cluster::skewClock);
    }

    private void open(StaticFiles files) {
        StatusCalls status = new StatusCalls(apiThread, allThreads, local, metrics);
        anyone("/v1/status", "getStatus", status::status);
        anyone("/v1/health", "checkAlive", call -> HttpAnswer.text("alive\n").now());
        anyone("/v1/ready", StatusCalls.CHECK_READY, status::ready);
        anyone("/metrics", "getMetrics", status::metrics);
        anyone("/v1/openapi.json", "getOpenApi", files::openApi);
        Stream.of(GET, HEAD)
                .forEach(method -> served.add(new Served(method, Pattern.compile(StaticFiles.CONSOLE_PATHS))));
        router.getWithRegex(StaticFiles.CONSOLE_PATHS)
                .method(HEAD)
                .handler(new RequestGate(
                        new Operation("console", Access.ANYONE, null, 0, files::console), apiThread, local, metrics));
    }

    private void anyone(String path, String id, Operation.Work work) {
        Stream.of(GET, HEAD).forEach(method -> add(method, path, new Operation(id, Access.ANYONE, null, 0, work)));
    }

    private RequestGate trader(HttpMethod method, String path, String id, Operation.Work work) {
        return add(method, path, new Operation(id, Access.TRADER, capacity.requests(), BODY_BYTES_MAX, work));
    }

    /** Operators are never turned away: the kill switch matters most when the router is full. */
    private void operator(HttpMethod method, String path, String id, Operation.Work work) {
        add(method, "/v1/admin" + path, new Operation(id, Access.OPERATOR, null, BODY_BYTES_MAX, work));
    }

    private void upload(String path, String id, Operation.Work work) {
        add(POST, path, new Operation(id, Access.OPERATOR, null, UPLOAD_BYTES_MAX, inTime(work)));
    }

    private static Operation.Work bare(Operation.Work work) {
        return call -> work.answer(call.withoutBody());
    }

    private Operation.Work inTime(Operation.Work work) {
        return call -> work.answer(call.begunAt(apiThread.front().clockMicros()));
    }

    private RequestGate add(HttpMethod method, String path, Operation operation) {
        RequestGate gate = new RequestGate(operation, apiThread, local, metrics);
        router.route(method, path).handler(gate);
        served.add(new Served(method, Pattern.compile(path.replaceAll(":\\w+", "[^/]+") + "/?")));
        return gate;
    }

    private String allowed(String path) {
        return served.stream()
                .filter(each -> each.paths.matcher(path).matches())
                .map(each -> each.method.name())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private void refuse(int status, Problem problem) {
        router.errorHandler(status, context -> problem.answer().send(context.response()));
    }
}
