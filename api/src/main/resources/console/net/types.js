// The parts of /v1/openapi.json that the console reads. Dollars and times are strings.

/**
 * @typedef {{workForMs?: number, payForSpeed?: string, postOnly?: boolean, reduceOnly?: boolean, stopPrice?: string, sliceMs?: number, displaySize?: number, venues?: string[], account?: string}} Options
 * @typedef {BasicTerms & Options} Terms
 *
 * @typedef {object} BasicTerms
 * @property {string} contract
 * @property {string} side
 * @property {string} outcome
 * @property {number} [size] it is left out of a request that has an amount
 * @property {string} [amount] dollars to spend
 * @property {string} limit
 * @property {string} timeInForce
 * @property {string} [expireAt]
 *
 * @typedef {Terms & {clientOrderId: string, enterBy?: string}} OrderRequest
 *
 * @typedef {object} Progress
 * @property {string} orderId
 * @property {string} trader
 * @property {"working" | "paused" | "cancelling" | "filled" | "cancelled" | "expired"} status
 * @property {string} [reason]
 * @property {{size: number, limit: string}} [amending]
 * @property {number} [released]
 * @property {string} [triggeredAt]
 * @property {number} filled
 * @property {string} fees
 * @property {string | null} averageNetPrice
 * @property {{size: number, fees: string, averageNetPrice: string | null}} traded what stands after corrections
 * @property {Correction[]} corrections
 * @property {number} version
 * @property {string} createdAt
 * @property {string} updatedAt
 *
 * @typedef {OrderRequest & Progress} Summary
 * @typedef {Summary & {children: Child[], fills: Fill[]}} Order
 *
 * @typedef {object} Child
 * @property {string} id
 * @property {string} venue
 * @property {string} price
 * @property {number} size
 * @property {number} filled
 * @property {string} state
 * @property {boolean} resting
 * @property {boolean} [byHand]
 * @property {string} createdAt
 * @property {string} [acknowledgedAt]
 * @property {string} [endedAt]
 * @property {number} queries
 * @property {string} [reason]
 *
 * @typedef {{childId: string, execId: string, venue: string, price: string, size: number, at: string}} Fill
 * @typedef {Fill & {kind: "bust" | "late-fill" | "price", fee: string}} Correction
 * @typedef {{venue: string, price: string, netPrice: string, size: number, own?: number}} Level
 * @typedef {{venue: string, state: string, halted: boolean, loggedOn: boolean, minSize: number, sizeStep: number}} Listing
 * @typedef {{bids: Level[], asks: Level[], listings?: Listing[]}} Book
 * @typedef {{name: string, title: string, state?: string, event?: string, closesAt?: string, shard?: number, results?: {venue: string, payout: string, by: string}[]}} Contract
 * @typedef {{venue: string, price: string, size: number, why: string}} PassedOver
 * @typedef {{bestSingleVenue: {venue: string, size: number} | null, saving: string, comparedSize: number, passedOver: PassedOver[], waits?: PassedOver[], paidForSpeed?: string}} Comparison
 *
 * @typedef {object} Split
 * @property {number} filled
 * @property {string} fees
 * @property {string} total
 * @property {string | null} averageNetPrice
 * @property {(Level & {fee: string})[]} children
 *
 * @typedef {Split & Comparison & {reason?: string, restsAt?: string}} Quote
 * @typedef {Comparison & {order: Order, seen: Level[], history: Step[], arrivalPrice?: string, arrivalCost?: string}} Explanation
 * @typedef {{at: string, event: string, childId?: string, text: string}} Step
 *
 * @typedef {{scope: string, name?: string}} Kill
 * @typedef {{name: string, role: string, kills: Kill[]}} Me
 * @typedef {{id: number, http: string}} Router
 * @typedef {{id: number, serving: boolean, awaitsReopen?: boolean, time: string, shards: Replica[], routers: Router[]}} Status
 *
 * @typedef {object} Replica
 * @property {number} shard
 * @property {number} router
 * @property {string} role
 * @property {number} term
 * @property {number} appliedIndex
 * @property {boolean} ready
 * @property {string} waitingFor
 * @property {string[]} venuesInReach
 * @property {string[]} logonsFailedAt
 *
 * @typedef {object} VenueHealth
 * @property {string} name
 * @property {boolean} loggedOn
 * @property {boolean} feedLive
 * @property {string} halt
 * @property {boolean} selfHalted
 * @property {"" | "rejecting" | "silent"} trouble
 * @property {boolean} takesChildren
 * @property {number} roundTripMs
 * @property {number} openChildren
 *
 * @typedef {object} UnknownChild
 * @property {string} childId
 * @property {string} trader
 * @property {string} contract
 * @property {string} venue
 * @property {number} size
 * @property {number} ageMs
 * @property {number} queries
 * @property {"not-found" | "shut-out" | "live" | "ended"} [lastAnswer]
 * @property {number} [answerAgeMs]
 *
 * @typedef {{orderId: string, trader: string, contract: string}} PausedOrder
 *
 * @typedef {object} ShardHealth
 * @property {number} shard
 * @property {number} openOrders
 * @property {number} pausedOrders
 * @property {PausedOrder[]} oldestPaused
 * @property {{contract: string, venue: string, symbol: string}[]} crossedListings
 * @property {number} unknownChildren
 * @property {string} [lostHistory]
 * @property {Kill[]} kills in force on this shard
 * @property {string[]} uncheckedVenues
 * @property {VenueHealth[]} venues
 * @property {UnknownChild[]} oldestUnknown
 * @property {{at: string, by: string, text: string}[]} alerts
 *
 * @typedef {object} Health
 * @property {Replica[]} replicas
 * @property {ShardHealth[]} shards
 * @property {{shard: number, detail: string}[]} unreachable
 * @property {Kill[]} [kills] left out if no shard answers
 *
 * @typedef {{at: string, orders: number, p50Ms: number, p99Ms: number, maxMs: number}} LatencyPoint
 * @typedef {{number: number, by: string, at: string, summary: string}} Revision
 */

export {};
