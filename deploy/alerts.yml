# Prometheus alerting rules for a cluster whose routers are scraped as the job "crossvenue". See docs/monitoring.md.
groups:
  - name: crossvenue
    rules:
      - alert: RouterDown
        expr: up{job="crossvenue"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it with its data folder as it is."

      - alert: NoLeaderInReach
        expr: crossvenue_serving == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses orders for some shard. See 'crossvenue admin health'."

      - alert: ReplicaNotReady
        expr: crossvenue_replica_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} does not vote. Its /v1/status says what it waits for."

      - alert: AuditTrailFailing
        expr: crossvenue_audit_failing == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit trail. Its log says why. Move old files away if it has no room."

      - alert: FrequentElections
        expr: max by (shard) (delta(crossvenue_replica_term[10m])) > 3
        labels: {severity: warn}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing leader. Look for pauses, a slow disk or a lossy link."

      - alert: ClockWrong
        expr: max(crossvenue_clocks_wrong) > 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "A router's clock is over a second off. 'crossvenue admin health' names it."

      - alert: ChildUnknownTooLong
        expr: max by (shard) (crossvenue_children_unknown_oldest_seconds) > 30
        labels: {severity: page}
        annotations:
          summary: "A child on shard {{ $labels.shard }} has had no answer for 30 s. Ask its venue before you settle it."

      - alert: OrdersPaused
        expr: max by (shard) (crossvenue_orders_paused) > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "Orders on shard {{ $labels.shard }} wait for a venue or an operator. See 'crossvenue admin orders'."

      - alert: HistoryLost
        expr: max by (shard) (crossvenue_history_lost) == 1
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has lost history, so the desk has stopped. 'crossvenue admin health' says what may be missing."

      - alert: AwaitsReopen
        expr: max by (shard) (crossvenue_awaits_reopen) == 1
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} is back from a long outage, and trades nothing until you run 'crossvenue admin reopen'."

      - alert: VenuesUnchecked
        expr: max by (shard) (crossvenue_venues_unchecked) > 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "After a restart, the desk trades nothing while shard {{ $labels.shard }} waits for a venue's list. 'crossvenue admin health' names it, and 'admin waive' goes on without it."

      - alert: VenueHalted
        expr: max by (venue) (crossvenue_venue_halted) == 1
        labels: {severity: page}
        annotations:
          summary: "Routing to {{ $labels.venue }} has stopped. 'crossvenue admin health' says why."

      - alert: VenueUnreachable
        expr: min by (venue) (crossvenue_venue_logged_on * crossvenue_venue_feed_live) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.venue }} has no order session or no live feed, so orders go to the others."

      - alert: VenueSilent
        expr: max by (venue) (crossvenue_venue_silent) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.venue }} answers no order, cancel or query, and its children may still trade. Call it."

      - alert: VenueRejecting
        expr: >-
          sum by (venue) (increase(crossvenue_venue_children_rejected_total[2m])) > 10
          and sum by (venue) (increase(crossvenue_venue_children_rejected_total[2m]))
          / sum by (venue) (increase(crossvenue_venue_children_sent_total[2m])) > 0.25
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.venue }} rejects over a quarter of its children, so orders may pay more elsewhere. 'crossvenue explain' on such an order gives its reason."

      - alert: VenueSessionUnsteady
        expr: increase(crossvenue_events_total{event="RouterEvent.VENUE_SESSION_UNSTEADY"}[2m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps losing a venue's session, perhaps to a second cluster. 'crossvenue admin health' names the venue."

      - alert: AdapterThrew
        expr: increase(crossvenue_events_total{event="RouterEvent.ADAPTER_THREW"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A venue's adapter threw on {{ $labels.instance }}, and its session was opened again. That router's log has the stack trace."

      - alert: AnotherClustersOrders
        expr: increase(crossvenue_events_total{event="RouterEvent.FOREIGN_CHILD_LISTED"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A venue has live orders of another cluster, which no kill switch here reaches. 'crossvenue admin health' names them."

      - alert: KillSwitchOn
        expr: max by (scope) (crossvenue_kill_switches) > 0
        labels: {severity: info}
        annotations:
          summary: "A {{ $labels.scope }} kill switch is on. 'crossvenue admin history' says who turned it on."

      - alert: OrdersSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(crossvenue_time_to_done_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "More than 1% of ioc orders take over 250 ms. Compare the venues' round trips."

      - alert: OrdersTurnedAway
        expr: sum by (instance) (rate(crossvenue_http_requests_seconds_count{operation="submitOrder", status=~"5.."}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps answering orders with 5xx."

      - alert: LedgerRefusedAChild
        expr: crossvenue_events_total{event="RoutingEvent.INTENT_REFUSED"} > 0
        labels: {severity: warn}
        annotations:
          summary: "The ledger on {{ $labels.instance }} stopped a child that the planner proposed. Report it as a bug."

      - alert: RouterSurvivedABug
        expr: crossvenue_events_total{event=~"RouterEvent.(PLAN|LEADER|WATCHER)_FAILED"} > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has stopped an order, given up the lead or skipped a look at the desk after an error of its own. Report its log as a bug."

      - alert: HeapNearlyFull
        expr: jvm_gc_live_data_size_bytes{job="crossvenue"} / jvm_gc_max_data_size_bytes{job="crossvenue"} > 0.85
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} keeps over 85% of its heap after collection."
