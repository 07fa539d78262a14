// Generated from /openapi.json by `npm run generate`. Do not edit.

export interface paths {
    "/health": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Whether this process is serving */
        get: operations["health"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/metrics": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Metrics for Prometheus */
        get: operations["metrics"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/ready": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Whether the venue answers a linearizable read */
        get: operations["ready"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account at the venue */
        get: operations["account"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/claims": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account's claims, by lien, highest id first */
        get: operations["claims"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/collateral": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Where a trader's collateral is
         * @description Each lien as its own ledger and the venue see it, with the time left and anything in flight.
         */
        get: operations["collateral"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/collateral-statement": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * An owner's statement of the collateral ledgers, which adds up to what is free and locked
         * @description It is sent as the other statement is.
         */
        get: operations["collateral_statement"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/explanation": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The arithmetic behind a seizure or a breach, or behind the account's latest */
        get: operations["explanation"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/fills": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account's fills, newest first */
        get: operations["fills"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/history": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A trader's fills, funding, seizures, payouts and liens, newest first */
        get: operations["account_history"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/margin": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Only an account's margin */
        get: operations["margin"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/orders": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account's open orders, newest first */
        get: operations["orders"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/orders/finished": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account's filled and cancelled orders, by when they ended, last first */
        get: operations["finished_orders"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/orders/open": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An account's open orders with what each has filled, newest first */
        get: operations["open_orders"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/orders/reports": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Several orders, open or finished
         * @description They are in no particular order, and one that is unknown is left out.
         */
        get: operations["order_reports"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/orders/{order}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * One order, open or finished
         * @description If a client id has been used more than once, this is the newest order that had it.
         */
        get: operations["order"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/preview": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * What an action would do to an account's margin and liquidation prices
         * @description Nothing is signed, and nothing changes.
         */
        post: operations["preview"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{account}/statement": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * A trader's statement, whose `change` column adds up to the balance
         * @description A long one is sent as it is written. If that fails, the body breaks off without its last chunk.
         */
        get: operations["statement"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/backing": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Whether the venue's credit is backed, by a statement that this gateway has verified
         * @description This is the gateway's word. To need nobody's, verify `/v1/backing/statement`.
         */
        get: operations["backing_report"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/backing/days": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The days for which this gateway's history has a full statement */
        get: operations["backing_days"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/backing/days/{day}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The first full statement after a day's end, in UTC */
        get: operations["backing_of_day"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/backing/statement": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A statement of backing, which `tidewater backing verify` checks offline */
        get: operations["backing_statement"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/commands": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Run a signed command
         * @description It runs at most once, and never after its deadline. The same body sent again, to any gateway,
         *     gets the first result, which is kept until 22 seconds past the deadline at the venue, and five elsewhere.
         */
        post: operations["submit"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/commands/encode": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * The bytes to sign for a command
         * @description This is for checking your own encoder. Never sign bytes that a server gave you.
         */
        post: operations["signing_bytes"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/deployment": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The deployment as it was founded */
        get: operations["deployment"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/feeds": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Open a WebSocket for feeds and commands
         * @description Send `FeedRequest`s and receive `FeedMessage`s, as JSON text.
         */
        get: operations["feeds"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/findings": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * What is wrong with the deployment, and how to fix each thing
         * @description These are the findings of `tidewater doctor`, errors first, but for its comparison of all liens.
         */
        get: operations["findings"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/lanes": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Every lane, and what waits on it */
        get: operations["lanes"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/lanes/{source}/{destination}/{lane}/proofs": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * The proofs that a lane's destination lacks
         * @description With no message waiting, the one proof has only the newest checkpoint, which keeps the link fresh.
         */
        get: operations["pending"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/lanes/{source}/{destination}/{lane}/stream": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Open a WebSocket for a lane's proofs
         * @description Each is a `ProofMessage`, as JSON text. Send nothing.
         */
        get: operations["stream"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A ledger's replicas, operators and links */
        get: operations["ledger"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/clock": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A ledger's clock, for choosing a deadline */
        get: operations["clock"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/gate": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A collateral ledger's gate: its terms, its cursor, its totals and the slots that wait to be paid */
        get: operations["gate"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/gate/backlog": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** What waits at a gate: redemptions with no slot yet, parked deposits and debts */
        get: operations["gate_backlog"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/holdings/{owner}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An owner's balances and live liens on a collateral ledger */
        get: operations["holdings"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/holdings/{owner}/liens": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An owner's live liens on a collateral ledger, newest first */
        get: operations["liens"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/links/{peer}/handovers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The signed checkpoints that handed a ledger's keys over, oldest first */
        get: operations["handovers"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/minimum-balances/{asset}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** An asset's minimum balance on its own ledger */
        get: operations["minimum_balance"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/outcome": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * What became of a command, signed by a replica
         * @description Check this before you sign a refused command again, since a gateway could have passed it on.
         */
        post: operations["outcome"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/overtime": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Which of a collateral ledger's liens end later than they expire, and by how many heights */
        get: operations["overtime"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/query": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Any query, with no signature
         * @description This also gives a part of a large account, and many markets' tickers at once.
         */
        post: operations["query"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/read": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Any query, with its answer signed by a replica
         * @description The text has `at`, and either the view's `type` and `value`, or an `error`.
         */
        post: operations["read"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/repair": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** What the last repair of the venue's link with a collateral ledger found */
        get: operations["last_repair"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/replicas": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Which replicas are in service, signed by at least three of them */
        post: operations["replicas"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/state": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * A ledger's certified state, with a proof of one owner's records or of their absence
         * @description `docs/state-format.md` says how to read and check it.
         */
        get: operations["state_proof"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/sub-accounts/{parent}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A key's sub-accounts that hold or owe anything on a ledger */
        get: operations["sub_accounts"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/supply": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Where each asset of a collateral ledger is */
        get: operations["supply"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/ledgers/{ledger}/versions": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The version of the rules that a ledger runs */
        get: operations["versions"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/liens/{lien}/receipts": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A lien's proven locks, drops and seizures, newest first */
        get: operations["receipts"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/liquidations": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Every account's breaches and forced fills, newest first */
        get: operations["liquidations"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/listings": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Markets and assets, with their prices */
        get: operations["listings"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/markets/days": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * One candle for each market's trades in the last day
         * @description A day starts at the first quarter hour of the last 24 hours. A market with no trade is left out.
         */
        get: operations["days"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/markets/{market}/book": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A market's best prices */
        get: operations["book"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/markets/{market}/candles": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Candles of the trades on the book, or of the mark, newest first
         * @description A page covers `limit` intervals, and leaves out those with no trade, or no mark.
         */
        get: operations["candles"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/markets/{market}/funding": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The funding that a market has charged, newest first */
        get: operations["funding"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/markets/{market}/trades": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A market's latest trades, newest last */
        get: operations["trades"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/proofs": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Deliver a proof to its destination
         * @description Anyone may. The answer comes as soon as the proof is checked, and promises nothing.
         */
        post: operations["deliver"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/receipts": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The receipts of several liens, newest first */
        get: operations["receipts_of"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/receipts/{id}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** One receipt as a proof file, which `tidewater proof verify` checks offline */
        get: operations["receipt"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/revoke": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Which shed orders can never run, signed by a replica
         * @description An order that opens risk, and that a list names, has not run and never will. One that no list names has
         *     run, or still can: ask again after a later cancel of its session or its deadline, and then for its outcome.
         */
        post: operations["revoke"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/risk": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The insurance fund, the pool, and credit against claims */
        get: operations["risk"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/risk/accounts": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * The accounts nearest to a breach
         * @description It needs a gateway that runs with `--risk`.
         */
        get: operations["nearest"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/risk/caps": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Exposure against each cap, fullest first */
        get: operations["caps"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/risk/samples": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * The fund, the deficit, breaches and prices in doubt, every 5 s for the last hour
         * @description The samples begin when this gateway started.
         */
        get: operations["samples"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/risk/what-if": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Who would be liquidated, what would be seized, and what the fund would lose
         * @description The venue's rules run on a copy of its state, and nothing changes. It needs a gateway that runs
         *     with `--risk`.
         */
        post: operations["what_if"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/status": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Every replica, each link's lag and backlog, and this gateway's history
         * @description Whatever could not be reached has an `error`, and no figures.
         */
        get: operations["status"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
}
export type webhooks = Record<string, never>;
export interface components {
    schemas: {
        /** @description Segments of a history, one after another, that have been archived, dropped or lost. */
        AbsentSegments: {
            /** @description The stamp of their latest entry. */
            end: components["schemas"]["Stamp"];
            /** @description The name of the oldest. */
            first: string;
            /** @description The name of the newest. */
            last: string;
            /** @description The stamp of their earliest entry. */
            start: components["schemas"]["Stamp"];
        };
        /** @description A command that ran, and the committed block that it ran in. */
        Accepted: {
            /** Format: u-int64 */
            block: number;
            done: components["schemas"]["Done"];
            stamp: components["schemas"]["Stamp"];
        };
        /** @description An account at the venue. One that has never been used is empty. */
        Account: {
            agents: components["schemas"]["Agent"][];
            cancel_at?: components["schemas"]["Stamp"] | null;
            claims: components["schemas"]["Claim"][];
            fee_tier?: components["schemas"]["FeeTier"] | null;
            /** @description Those of `orders` whose trigger has fired, and which are still trying to fill. */
            fired: components["schemas"]["OrderId"][];
            /** @description The groups that have orders, a switch or protection. */
            groups?: components["schemas"]["OrderGroup"][];
            /** @description What was seized during a reported fall, and goes back to it unless that fall is confirmed. */
            held?: components["schemas"]["HeldUnits"][];
            margin: components["schemas"]["Margin"];
            /** @description The options of those `orders` that have any, or that are legs of a bracket. */
            order_options?: components["schemas"]["OpenOptions"][];
            orders: components["schemas"]["OpenOrder"][];
            positions: components["schemas"]["Position"][];
            preferences?: components["schemas"]["Preferences"];
            /** @description Seizures whose result has not arrived. */
            seizures: components["schemas"]["Seizure"][];
            volume: components["schemas"]["Volume"];
            /** @description What write-downs have taken from it, and the fund has not yet repaid. */
            written_down: components["schemas"]["Usd"];
        };
        /** @description What a command does. Each ledger refuses the actions that belong to the other kind. */
        Action: {
            asset: components["schemas"]["AssetId"];
            grants: components["schemas"]["Grant"][];
            /** @enum {string} */
            type: "mint";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "transfer";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            life: components["schemas"]["Span"];
            /** @enum {string} */
            type: "lock";
        } | {
            amount: components["schemas"]["Amount"];
            lien: components["schemas"]["LienId"];
            life?: components["schemas"]["Span"] | null;
            /** @enum {string} */
            type: "top_up";
        } | {
            lien: components["schemas"]["LienId"];
            life: components["schemas"]["Span"];
            /** @enum {string} */
            type: "extend";
        } | {
            amount?: components["schemas"]["Amount"] | null;
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "release";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "fund_pool";
        } | {
            account?: components["schemas"]["Key"] | null;
            instructions: components["schemas"]["Instruction"][];
            /** @enum {string} */
            type: "trade";
        } | {
            asset: components["schemas"]["AssetId"];
            cut_max: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "payout";
            value: components["schemas"]["Usd"];
        } | {
            account?: components["schemas"]["Key"] | null;
            after?: components["schemas"]["Span"] | null;
            /** @enum {string} */
            type: "dead_mans_switch";
        } | {
            agent: components["schemas"]["Key"];
            life?: components["schemas"]["Span"] | null;
            /** @enum {string} */
            type: "approve_agent";
        } | {
            assets: components["schemas"]["AssetPrice"][];
            markets: components["schemas"]["MarketPrice"][];
            /** @enum {string} */
            type: "report";
        } | {
            operation: components["schemas"]["Operation"];
            /** @enum {string} */
            type: "operate";
        } | {
            basis?: components["schemas"]["Hash"] | null;
            operation: components["schemas"]["Operation"];
            restored?: components["schemas"]["Stamp"] | null;
            /** @enum {string} */
            type: "propose";
        } | {
            amount?: components["schemas"]["Amount"] | null;
            lien: components["schemas"]["LienId"];
            seize_max?: components["schemas"]["Usd"] | null;
            /** @enum {string} */
            type: "release_with_limits";
            within?: components["schemas"]["Span"] | null;
        } | {
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "pay_debt";
            value?: components["schemas"]["Usd"] | null;
        } | {
            asset: components["schemas"]["AssetId"];
            terms?: components["schemas"]["KeeperTerms"] | null;
            /** @enum {string} */
            type: "approve_keeper";
        } | {
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "keep";
            upkeep: components["schemas"]["Upkeep"];
        } | {
            assets: components["schemas"]["AssetPrice"][];
            clock: components["schemas"]["Stamp"];
            echo: components["schemas"]["Echo"];
            markets: components["schemas"]["MarketPrice"][];
            /** @enum {string} */
            type: "timed_report";
        } | {
            account: components["schemas"]["Key"];
            action: components["schemas"]["Action"];
            /** @enum {string} */
            type: "act_for";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "fund_sub_account";
            upkeep: components["schemas"]["Upkeep"];
        } | {
            amount?: components["schemas"]["Amount"] | null;
            lien: components["schemas"]["LienId"];
            life?: components["schemas"]["Span"] | null;
            seize_max?: components["schemas"]["Usd"] | null;
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "move_collateral";
        } | {
            from: components["schemas"]["Key"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "transfer_cash";
            value: components["schemas"]["Usd"];
        } | {
            account?: components["schemas"]["Key"] | null;
            preference: components["schemas"]["Preference"];
            /** @enum {string} */
            type: "prefer";
        } | {
            orders: components["schemas"]["Revocation"][];
            /** @enum {string} */
            type: "revoke";
        } | {
            report: components["schemas"]["GateReport"];
            /** @enum {string} */
            type: "attest";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            fee_max: components["schemas"]["Amount"];
            to: string;
            /** @enum {string} */
            type: "redeem";
        } | {
            purpose: components["schemas"]["SlotPurpose"];
            signature: string;
            /** Format: u-int64 */
            slot: number;
            /** @enum {string} */
            type: "endorse";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "cover";
        };
        /** @description A collateral ledger that joined after the founding, as the venue records it. */
        AddedLedger: {
            info: components["schemas"]["LedgerInfo"];
            /** @description The keys that sign the venue's checkpoints for it in epoch 0. */
            venue_keys: components["schemas"]["KeySet"];
        };
        Affected: components["schemas"]["Harm"] & {
            account: components["schemas"]["Key"];
            equity_after: components["schemas"]["Usd"];
            equity_before: components["schemas"]["Usd"];
        };
        Agent: {
            key: components["schemas"]["Key"];
            until: components["schemas"]["Stamp"];
        };
        /** @description A quantity of a collateral asset. */
        Amount: string;
        /** @description The price at which a sweep closes a bankrupt account's position in `market`. */
        Anchor: {
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["FinePrice"];
        };
        /** @description A collateral asset's terms. */
        Asset: {
            /** @description The share of its value that a seizure keeps for the cost of selling it. */
            conversion_fee: components["schemas"]["Rate"];
            /** @description The share of its value that gives no credit. */
            haircut: components["schemas"]["Rate"];
            id: components["schemas"]["AssetId"];
            /** @description The key that may mint it. */
            issuer: components["schemas"]["Key"];
            /** @description The one ledger that is trusted for this asset. */
            ledger: components["schemas"]["LedgerId"];
            name: string;
        };
        /** @description An account's collateral in one asset, at its price. */
        AssetFigures: {
            asset: components["schemas"]["AssetId"];
            /** @description The claims that gave credit. */
            claimed: components["schemas"]["Amount"];
            conversion_fee: components["schemas"]["Rate"];
            haircut: components["schemas"]["Rate"];
            price: components["schemas"]["Price"];
        };
        /**
         * Format: u-int16
         * @description A collateral asset. Each lives on exactly one ledger.
         */
        AssetId: number;
        AssetName: {
            id: components["schemas"]["AssetId"];
            ledger: components["schemas"]["LedgerId"];
            name: string;
        };
        AssetPrice: {
            asset: components["schemas"]["AssetId"];
            price: components["schemas"]["Price"];
        };
        AssetRisk: {
            asset: components["schemas"]["AssetId"];
            claimed: components["schemas"]["Amount"];
            credit: components["schemas"]["Usd"];
            /** @description Deposits to the fund that count once the cap is raised. */
            deposits_waiting: components["schemas"]["Amount"];
            expiries: components["schemas"]["Expiring"][];
            outflow_available: components["schemas"]["Amount"];
            /** @description The size of the pool's outflow bucket, and what may leave now. */
            outflow_limit: components["schemas"]["Amount"];
            /** @description What is proven to be in the pool, less the payouts issued. */
            pool: components["schemas"]["Amount"];
            /** @description What is left under the cap for newcomers. */
            room: components["schemas"]["Amount"];
            seizures_in_flight: components["schemas"]["Amount"];
            supply_cap: components["schemas"]["Amount"];
        };
        /** @description A sum is `None` if the ledger that knows it did not answer. */
        AssetTotals: {
            asset: components["schemas"]["AssetId"];
            claimed?: components["schemas"]["Amount"] | null;
            credit?: components["schemas"]["Usd"] | null;
            free?: components["schemas"]["Amount"] | null;
            /** Format: u-int64 */
            liens: number;
            locked?: components["schemas"]["Amount"] | null;
        };
        /** @description One replica's signature on a checkpoint. */
        Attestation: {
            replica: components["schemas"]["ReplicaId"];
            signature: components["schemas"]["Signature"];
        };
        BackingAccount: {
            balance: components["schemas"]["Usd"];
            cash: components["schemas"]["Usd"];
            claims: components["schemas"]["Claim"][];
            credit?: components["schemas"]["Usd"] | null;
            key: components["schemas"]["Key"];
            positions: components["schemas"]["Position"][];
        };
        BackingAsset: {
            asset: components["schemas"]["AssetId"];
            /** @description How many of those units are proven to be locked. */
            backed: components["schemas"]["Amount"];
            credit: components["schemas"]["Usd"];
            /** @description The units that give credit, and that credit. In an account's form, they are that account's. */
            credited: components["schemas"]["Amount"];
            ledger: components["schemas"]["LedgerId"];
            name: string;
            /** @description The venue's count of its pool. */
            pool: components["schemas"]["Amount"];
        };
        /** @description At the venue's prices. */
        BackingCover: {
            /** @description Each debt, as far as its owner's liens can pay it. */
            debts: components["schemas"]["Usd"];
            /** @description The traders' positive balances. */
            owed: components["schemas"]["Usd"];
            pools: components["schemas"]["Usd"];
            /** @description Seizures in flight that have run, or still can. */
            seizures: components["schemas"]["Usd"];
            /** @description What those three leave after `owed`. */
            surplus: components["schemas"]["Usd"];
        };
        BackingDays: {
            /** @description Such as `2027-01-31`, oldest first. */
            days: string[];
        };
        /** @enum {string} */
        BackingDoubt: "missing" | "not_in_file" | "frozen" | "under_repair" | "out_of_order" | "far_apart" | "ageing" | "keys_unconfirmed";
        /** @enum {string} */
        BackingForm: "short" | "account" | "full";
        BackingLedger: {
            /**
             * Format: u-int64
             * @description Of its latest state in the statement.
             */
            block?: number | null;
            doubt?: components["schemas"]["BackingDoubt"] | null;
            ledger: components["schemas"]["LedgerId"];
            name: string;
            restored?: components["schemas"]["Stamp"] | null;
            /** @description Whether the venue has retired it. Its claims then give no credit. */
            retired: boolean;
            time?: components["schemas"]["Stamp"] | null;
        };
        BackingReport: {
            account?: components["schemas"]["BackingAccount"] | null;
            /** @description The time of the oldest state in the statement, or of the oldest confirmation of keys. */
            as_of: components["schemas"]["Stamp"];
            assets: components["schemas"]["BackingAsset"][];
            /**
             * Format: u-int64
             * @description How many claims were compared with their liens.
             */
            claims: number;
            cover?: components["schemas"]["BackingCover"] | null;
            does_not_prove: string[];
            form: components["schemas"]["BackingForm"];
            /** @description The venue's own figure for the full form's `surplus`. */
            fund_value: components["schemas"]["Usd"];
            ledgers: components["schemas"]["BackingLedger"][];
            /** Format: u-int64 */
            problem_count: number;
            /** @description The first 20 things that are not backed, and how many there are. */
            problems: string[];
            verdict: components["schemas"]["BackingVerdict"];
        };
        /**
         * @description Best first.
         * @enum {string}
         */
        BackingVerdict: "backed" | "deficit" | "unproven" | "unbacked";
        Balance: {
            asset: components["schemas"]["AssetId"];
            free: components["schemas"]["Amount"];
        };
        /** @description Which block something was read at or happened in. */
        BlockInfo: {
            height: components["schemas"]["Height"];
            /** Format: u-int64 */
            number: number;
            stamp: components["schemas"]["Stamp"];
            /** Format: u-int64 */
            term: number;
        };
        /** @description A run of blocks. */
        Blocks: {
            /** Format: u-int64 */
            after: number;
            /** Format: u-int64 */
            through: number;
        };
        /** @description Best prices first. */
        Book: {
            asks: components["schemas"]["Level"][];
            bids: components["schemas"]["Level"][];
        };
        /** @description What the venue knows of a collateral ledger's height at one block. */
        Bound: {
            /** @description Whether seizures are known to be getting through. */
            fresh: boolean;
            /** @description A height that the ledger has reached, with all that it had sent by then applied here. */
            proven: components["schemas"]["Height"];
            upper?: components["schemas"]["Height"] | null;
        };
        /** @description The marks at which to close what an entry opens. Each makes a leg: a held, reduce-only market order. */
        Bracket: {
            /** @description How much worse than the mark a leg may fill. */
            slippage: components["schemas"]["Rate"];
            stop_loss?: components["schemas"]["Price"] | null;
            take_profit?: components["schemas"]["Price"] | null;
        };
        /** @description One line of arithmetic. `result` is in dollars, unless `what` names units. */
        Calculation: {
            result: string;
            what: string;
            working: string;
        };
        /** @description One interval's trades in one market, or its marks, which have no volume. */
        Candle: {
            close: components["schemas"]["Price"];
            high: components["schemas"]["Price"];
            low: components["schemas"]["Price"];
            /** @description What they cost. */
            notional: components["schemas"]["Usd"];
            open: components["schemas"]["Price"];
            start: components["schemas"]["Stamp"];
            /** Format: u-int64 */
            trades: number;
            /** @description Contracts traded. */
            volume: components["schemas"]["Size"];
        };
        Cap: {
            cap: components["schemas"]["Usd"];
            kind: components["schemas"]["CapKind"];
            /** @description The market or asset, or none for the fund's cap on all markets. */
            name?: string | null;
            /** @description `used` ÷ `cap`, and 1 for a cap of nothing. */
            share: components["schemas"]["Rate"];
            /** @description In the unit that `kind` gives. */
            used: components["schemas"]["Usd"];
        };
        /** @enum {string} */
        CapKind: "supply" | "outflow" | "open_interest" | "fund_risk";
        CashReason: {
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "funding";
        } | {
            seizure: components["schemas"]["SeizureId"];
            /** @enum {string} */
            type: "seizure";
        } | {
            seizure: components["schemas"]["SeizureId"];
            /** @enum {string} */
            type: "late_seizure";
        } | {
            payout: components["schemas"]["PayoutId"];
            /** @enum {string} */
            type: "payout";
        } | {
            payout: components["schemas"]["PayoutId"];
            /** @enum {string} */
            type: "payout_cut";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "pool_funded";
        } | {
            /** @enum {string} */
            type: "bad_debt";
        } | {
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "restated";
        } | {
            /** @enum {string} */
            type: "write_down";
        } | {
            /** @enum {string} */
            type: "repayment";
        } | {
            /** @enum {string} */
            type: "rounding";
        } | {
            /** @enum {string} */
            type: "transfer";
            with: components["schemas"]["Key"];
        };
        Cause: components["schemas"]["Refusal"] | {
            code: components["schemas"]["Fault"];
            message: string;
        };
        /** @description A checkpoint with three signatures in rising order of replica, which make it final. */
        Certificate: {
            attestations: components["schemas"]["Attestation"][];
            checkpoint: components["schemas"]["Checkpoint"];
        };
        /** @description Cash that `payer` gives toward the [`Shortfall`] of `debtor`. */
        Charge: {
            debtor: components["schemas"]["Key"];
            payer: components["schemas"]["Key"];
            value: components["schemas"]["Usd"];
        };
        /** @description What a ledger says about one of its links after executing a block. */
        Checkpoint: {
            /** Format: u-int64 */
            block: number;
            /** @description What the source has applied of the opposite direction, lane by lane. */
            cursors: components["schemas"]["TreeHead"][];
            deployment: components["schemas"]["DeploymentId"];
            destination: components["schemas"]["LedgerId"];
            echo?: components["schemas"]["Echo"] | null;
            /**
             * Format: u-int32
             * @description Which of the source's key sets signs this.
             */
            epoch: number;
            /** @description Whether the source has frozen the link. Such a checkpoint proves nothing else. */
            frozen?: boolean;
            height: components["schemas"]["Height"];
            /**
             * Format: u-int32
             * @description The epoch of the link's last repair, or 0. Positions in the lanes count from that repair.
             */
            lane_epoch?: number;
            /** @description What the source has sent, lane by lane. */
            lanes: components["schemas"]["TreeHead"][];
            next_keys?: components["schemas"]["KeySet"] | null;
            source: components["schemas"]["LedgerId"];
            stamp: components["schemas"]["Stamp"];
            /** Format: u-int64 */
            term: number;
            /** @description A ledger takes checkpoints of version 2 only, and handovers of version 1 as well. */
            version?: components["schemas"]["Version"];
        };
        /** @description The initial margin that an account has chosen for a market. The market's own applies if it is higher. */
        ChosenMargin: {
            market: components["schemas"]["MarketId"];
            rate: components["schemas"]["Rate"];
        };
        /** @description What the venue may still seize of a lien. */
        Claim: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @description What it counts for at this block's prices. */
            credit: components["schemas"]["Usd"];
            expiry: components["schemas"]["Height"];
            lien: components["schemas"]["LienId"];
            stage: components["schemas"]["Stage"];
        };
        /** @enum {string} */
        ClaimChange: "locked" | "seized" | "released" | "lapsed" | "written_off" | "stage" | "lost";
        ClaimPage: {
            items: components["schemas"]["Claim"][];
            next?: components["schemas"]["LienId"] | null;
        };
        ClaimScan: {
            claims: components["schemas"]["OwnedClaim"][];
            /**
             * Format: u-int64
             * @description The `from` of the next page, if there is one.
             */
            next?: number | null;
        };
        /** @description A trader's own name for an order. */
        ClientOrderId: string;
        Clock: {
            now: components["schemas"]["Stamp"];
        };
        /** @description One request to one ledger. It runs at most once, and never after its deadline. */
        Command: {
            action: components["schemas"]["Action"];
            deadline: components["schemas"]["Stamp"];
            deployment: components["schemas"]["DeploymentId"];
            ledger: components["schemas"]["LedgerId"];
            request: components["schemas"]["RequestId"];
            signer: components["schemas"]["Key"];
        };
        /** @description What a ledger needs to find a command's receipt. */
        CommandId: {
            deadline: components["schemas"]["Stamp"];
            /** @description The SHA-256 hash of its signed bytes. */
            digest: components["schemas"]["Hash"];
            request: components["schemas"]["RequestId"];
            signer: components["schemas"]["Key"];
        };
        CommandResult: components["schemas"]["Accepted"] | components["schemas"]["SignedAnswer"] | components["schemas"]["Problem"];
        /** @description Two final checkpoints that no one history has. Whoever signed both is a suspect. */
        Conflict: {
            /** @description The newest that the link had accepted. */
            accepted: components["schemas"]["Certificate"];
            /** @description The one that froze it. */
            refused: components["schemas"]["Certificate"];
        };
        /** @enum {string} */
        Consistency: "linearizable" | "committed";
        /** @description Another operator's signature on the same bytes. */
        Cosignature: {
            key: components["schemas"]["Key"];
            signature: components["schemas"]["Signature"];
        };
        /** @description Which of a ledger's blocks the history holds. */
        Coverage: {
            /** @description The segments that this history no longer has. Their blocks are among the `gaps`. */
            absent?: components["schemas"]["AbsentSegments"][];
            /**
             * @description Blocks that the replicas had discarded before this history could read them, or compare
             *     them with its own after a restore. One that starts at `through` stands for the last blocks of
             *     a retired ledger that is switched off, however many there were.
             */
            gaps: components["schemas"]["Blocks"][];
            ledger: components["schemas"]["LedgerId"];
            /** @description That block's stamp. */
            stamp?: components["schemas"]["Stamp"];
            /**
             * @description Blocks that came as summaries. They have all their entries, but an order that was placed and
             *     ended in them has only its fills, and no report if it did not trade.
             */
            summarised?: components["schemas"]["Blocks"][];
            /**
             * Format: u-int64
             * @description The last block stored.
             */
            through: number;
            /**
             * @description Blocks that were stored, and then lost when the ledger was restored from a backup. Their
             *     entries are marked `undone`, and later blocks have taken their numbers.
             */
            undone?: components["schemas"]["Blocks"][];
        };
        /** @description Where a receiver stands on one lane, which is where a relay resumes. */
        Cursor: {
            /** Format: u-int64 */
            applied: number;
            /** Format: u-int32 */
            epoch: number;
        };
        /** @description A leader's answer to a proof that it did not refuse. It promises nothing. */
        Delivered: {
            /** @description Where the proof's lane now stands, counting what is proposed. */
            cursor: components["schemas"]["Cursor"];
            /** @description Whether the proof brought a message, keys or a checkpoint that no relay had brought before. */
            is_news: boolean;
        };
        Deployment: {
            /**
             * @description The last of `ledgers` were added after the founding. For each of them, these are the keys that
             *     the venue began its link with.
             */
            added_links?: components["schemas"]["KeySet"][];
            asset?: components["schemas"]["Asset"][];
            /** @description Whether this deployment was founded for a drill. Only then do its processes take faults. */
            drill?: boolean;
            founding_version?: components["schemas"]["Version"] | null;
            id: components["schemas"]["DeploymentId"];
            /** @description What has been listed since the founding. It is for clients, and no part of any ledger's state. */
            later?: components["schemas"]["Names"];
            /** @description The venue first. A ledger's id is its place in this list. */
            ledger: components["schemas"]["LedgerInfo"][];
            market?: components["schemas"]["Market"][];
            overtime?: components["schemas"]["Span"] | null;
            protocol?: components["schemas"]["Protocol"];
            venue: components["schemas"]["VenueTerms"];
        };
        /** @description Drawn at random when a deployment is founded. Everything signed names it. */
        DeploymentId: string;
        /** @description The venue had `booked` units where a statement has `stated`. That adds `cash` to `account`. */
        Difference: {
            account: components["schemas"]["Key"];
            asset: components["schemas"]["AssetId"];
            booked: components["schemas"]["Amount"];
            cash: components["schemas"]["Usd"];
            stated: components["schemas"]["Amount"];
            subject: components["schemas"]["Subject"];
        };
        /** @description The first eight bytes of a hash. */
        DigestPrefix: string;
        /** @description What a command that was accepted did. */
        Done: {
            /** @enum {string} */
            type: "accepted";
        } | {
            lien: components["schemas"]["Lien"];
            /** @enum {string} */
            type: "lien";
        } | {
            results: components["schemas"]["InstructionResult"][];
            /** @enum {string} */
            type: "traded";
        } | {
            payout: components["schemas"]["Payout"];
            /** @enum {string} */
            type: "payout";
        } | {
            amount: components["schemas"]["Amount"];
            lien: components["schemas"]["LienId"];
            seizures?: components["schemas"]["Seizure"][];
            /** @enum {string} */
            type: "dropped";
        } | {
            owed: components["schemas"]["Usd"];
            seizure: components["schemas"]["Seizure"];
            /** @enum {string} */
            type: "debt_paid";
        } | {
            skipped: components["schemas"]["Priced"][];
            /** @enum {string} */
            type: "partly_reported";
        } | {
            applied: boolean;
            /** @enum {string} */
            type: "attested";
            /** Format: u-int8 */
            votes: number;
        } | {
            fee: components["schemas"]["Amount"];
            /** Format: u-int64 */
            id: number;
            /** @enum {string} */
            type: "redeemed";
        };
        /** @description Why nothing fills, is seized or is paid out at a price. */
        Doubt: {
            /** @enum {string} */
            type: "old";
        } | {
            /** @enum {string} */
            type: "halted";
        } | {
            reported: components["schemas"]["Price"];
            /** @enum {string} */
            type: "suspect";
        } | {
            backed: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "reserve_short";
        };
        /**
         * @description The term and stamp of a block that its sender has seen. On a link, that is the newest checkpoint
         *     whose urgent lane the ledger has applied in full.
         */
        Echo: {
            stamp: components["schemas"]["Stamp"];
            /** Format: u-int64 */
            term: number;
        };
        /** @description A signer's signature for the outside. The ledger does not check it. */
        Endorsement: {
            signature: string;
            signer: components["schemas"]["Key"];
        };
        /** @description One event, and the block that it happened in. */
        Entry: {
            /** Format: u-int64 */
            block: number;
            event: components["schemas"]["Event"];
            /** Format: u-int64 */
            id: number;
            kind: components["schemas"]["Kind"];
            ledger: components["schemas"]["LedgerId"];
            stamp: components["schemas"]["Stamp"];
            /** @description Whether its block was lost when the ledger was restored from a backup. */
            undone?: boolean;
        };
        Event: {
            asset: components["schemas"]["AssetId"];
            free: components["schemas"]["Amount"];
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "balance";
        } | {
            amount: components["schemas"]["Amount"];
            change: components["schemas"]["LienChange"];
            lien: components["schemas"]["Lien"];
            /** @enum {string} */
            type: "lien";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "pool";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            payout: components["schemas"]["PayoutId"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "paid";
        } | {
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            refusal: components["schemas"]["Refusal"];
            /** @enum {string} */
            type: "release_refused";
        } | {
            operation: components["schemas"]["Operation"];
            /** @enum {string} */
            type: "operated";
        } | {
            cause: components["schemas"]["FreezeCause"];
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "frozen";
        } | {
            /** Format: u-int64 */
            last_kept: number;
            /** @enum {string} */
            type: "restored";
        } | {
            ledger: components["schemas"]["LedgerId"];
            statement: components["schemas"]["Statement"];
            /** @enum {string} */
            type: "restated";
        } | {
            difference: components["schemas"]["Difference"];
            ledger: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "difference";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            payout: components["schemas"]["PayoutId"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "payout_resent";
        } | {
            bound: components["schemas"]["Bound"];
            ledger: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "bound";
        } | {
            assets: components["schemas"]["AssetPrice"][];
            markets: components["schemas"]["MarketPrice"][];
            /** @enum {string} */
            type: "prices";
        } | {
            account: components["schemas"]["Key"];
            amount: components["schemas"]["Amount"];
            change: components["schemas"]["ClaimChange"];
            claim: components["schemas"]["Claim"];
            /** @enum {string} */
            type: "claim";
        } | {
            account: components["schemas"]["Key"];
            change: components["schemas"]["OrderChange"];
            order: components["schemas"]["OpenOrder"];
            /** @enum {string} */
            type: "order";
        } | {
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["Price"];
            side: components["schemas"]["Side"];
            size: components["schemas"]["Size"];
            /** @enum {string} */
            type: "level";
        } | {
            id?: components["schemas"]["TradeId"] | null;
            kind: components["schemas"]["FillKind"];
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["Price"];
            side: components["schemas"]["Side"];
            size: components["schemas"]["Size"];
            /** @enum {string} */
            type: "trade";
        } | {
            account: components["schemas"]["Key"];
            fill: components["schemas"]["Fill"];
            /** @enum {string} */
            type: "fill";
        } | {
            market: components["schemas"]["MarketId"];
            open?: components["schemas"]["Span"] | null;
            per_contract?: components["schemas"]["FinePrice"] | null;
            per_lot: components["schemas"]["Usd"];
            rate: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "funding";
        } | {
            account: components["schemas"]["Key"];
            cash: components["schemas"]["Usd"];
            change: components["schemas"]["Usd"];
            reason: components["schemas"]["CashReason"];
            /** @enum {string} */
            type: "cash";
        } | {
            account: components["schemas"]["Key"];
            figures?: components["schemas"]["Figures"] | null;
            /** @enum {string} */
            type: "breach";
        } | {
            account: components["schemas"]["Key"];
            figures?: components["schemas"]["Figures"] | null;
            seizure: components["schemas"]["Seizure"];
            /** @enum {string} */
            type: "seizure";
        } | {
            account: components["schemas"]["Key"];
            executed: boolean;
            seizure: components["schemas"]["Seizure"];
            /** @enum {string} */
            type: "seizure_settled";
        } | {
            account: components["schemas"]["Key"];
            payout: components["schemas"]["Payout"];
            /** @enum {string} */
            type: "payout";
        } | {
            account: components["schemas"]["Key"];
            change: components["schemas"]["OrderChange"];
            market?: components["schemas"]["MarketId"] | null;
            /** @enum {string} */
            type: "orders_voided";
        } | {
            account: components["schemas"]["Key"];
            amount: components["schemas"]["Amount"];
            cause: components["schemas"]["ReturnCause"];
            claim: components["schemas"]["Claim"];
            /** @enum {string} */
            type: "lock_returned";
        } | {
            asset: components["schemas"]["AssetId"];
            cap: components["schemas"]["Amount"];
            /** @enum {string} */
            type: "supply_cap";
        } | {
            asset: components["schemas"]["AssetId"];
            size: components["schemas"]["Amount"];
            /** @enum {string} */
            type: "outflow_limit";
        } | {
            ledger: components["schemas"]["LedgerId"];
            running: boolean;
            /** @enum {string} */
            type: "grace";
        } | {
            finished: boolean;
            /** @enum {string} */
            type: "settlement";
        } | {
            doubt?: components["schemas"]["Doubt"] | null;
            of: components["schemas"]["Priced"];
            /** @enum {string} */
            type: "doubt";
        } | {
            pause?: components["schemas"]["Pause"] | null;
            /** @enum {string} */
            type: "paused";
        } | {
            account: components["schemas"]["Key"];
            anchors: components["schemas"]["Anchor"][];
            shortfall: components["schemas"]["Usd"];
            /** @enum {string} */
            type: "bankruptcy";
        } | {
            gains: components["schemas"]["Usd"];
            loss: components["schemas"]["Usd"];
            /** @enum {string} */
            type: "write_down";
        } | {
            owed: components["schemas"]["Usd"];
            /** @enum {string} */
            type: "repayment";
            value: components["schemas"]["Usd"];
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            free: components["schemas"]["Amount"];
            kind: components["schemas"]["TransferKind"];
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "transfer";
        } | {
            account: components["schemas"]["Key"];
            asset: components["schemas"]["AssetId"];
            kept: components["schemas"]["Amount"];
            returned: components["schemas"]["Amount"];
            seizure: components["schemas"]["SeizureId"];
            /** @enum {string} */
            type: "held_settled";
        } | {
            account: components["schemas"]["Key"];
            preference: components["schemas"]["Preference"];
            /** @enum {string} */
            type: "preferred";
        } | {
            account: components["schemas"]["Key"];
            equity: components["schemas"]["Usd"];
            level: components["schemas"]["Rate"];
            maintenance: components["schemas"]["Usd"];
            /** @enum {string} */
            type: "margin_call";
        } | {
            account: components["schemas"]["Key"];
            entry: components["schemas"]["OrderId"];
            order: components["schemas"]["OrderId"];
            /** @enum {string} */
            type: "bracket_leg";
        } | {
            account: components["schemas"]["Key"];
            change: components["schemas"]["OrderChange"];
            group: components["schemas"]["GroupId"];
            /** @enum {string} */
            type: "group_cancelled";
        } | {
            account: components["schemas"]["Key"];
            group: components["schemas"]["GroupId"];
            protection?: components["schemas"]["Protection"] | null;
            /** @enum {string} */
            type: "group_protected";
        } | {
            markets: components["schemas"]["MarketId"][];
            /** @enum {string} */
            type: "correction";
            value: components["schemas"]["Usd"];
        } | {
            entry: components["schemas"]["GateEntry"];
            /** @enum {string} */
            type: "gate";
        } | {
            progress: components["schemas"]["GateProgress"];
            /** @enum {string} */
            type: "gate_moved";
        } | {
            of: components["schemas"]["Priced"];
            reported?: components["schemas"]["Price"] | null;
            /** @enum {string} */
            type: "price_held_back";
        } | {
            bankrupt: components["schemas"]["Key"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "write_down_passed";
            value: components["schemas"]["Usd"];
        };
        /** @description `amount` is claimed on liens that expire within `within`. */
        Expiring: {
            amount: components["schemas"]["Amount"];
            within: components["schemas"]["Span"];
        };
        Explanation: {
            /**
             * Format: u-int64
             * @description The venue's block.
             */
            block: number;
            /** @description Whether the seizure reached its lien in time, once that is known. */
            executed?: boolean | null;
            figures?: components["schemas"]["Figures"] | null;
            seizure?: components["schemas"]["Seizure"] | null;
            stamp: components["schemas"]["Stamp"];
            steps: components["schemas"]["Calculation"][];
            /** @description What happened and why, a sentence at a time. */
            summary: string[];
        };
        /**
         * @description What is wrong with a request that no ledger was asked about.
         * @enum {string}
         */
        Fault: "no_such_route" | "wrong_method" | "body_too_large" | "too_slow" | "unknown_receipt" | "unknown_ledger" | "unknown_market" | "nothing_to_explain" | "history_off" | "history_damaged" | "other_site" | "risk_off" | "no_such_order" | "not_recorded" | "segment_absent" | "no_statement";
        /** @description Lower fees for accounts that have traded `volume`. A market's own fee applies if it is lower. */
        FeeTier: {
            /** @description Negative for a rebate, which is never more than the fee that the fill's taker pays. */
            maker_fee: components["schemas"]["Rate"];
            taker_fee: components["schemas"]["Rate"];
            volume: components["schemas"]["Usd"];
        };
        /** @description What the gateway sends. Snapshots and updates also have an `id` and a `sequence`. */
        FeedMessage: {
            at: components["schemas"]["BlockInfo"];
            /** @enum {string} */
            type: "snapshot";
            view: components["schemas"]["View"];
        } | {
            at: components["schemas"]["BlockInfo"];
            events: components["schemas"]["Event"][];
            /** @enum {string} */
            type: "update";
        } | (components["schemas"]["Resume"] & {
            /** Format: u-int64 */
            id: number;
        } & {
            /** @enum {string} */
            type: "long_snapshot";
        }) | {
            error: components["schemas"]["Refusal"];
            /** Format: u-int64 */
            id?: number | null;
            /** @enum {string} */
            type: "error";
        } | {
            /** Format: u-int64 */
            block: number;
            ledger: components["schemas"]["LedgerId"];
            stamp: components["schemas"]["Stamp"];
            /** @enum {string} */
            type: "mark";
        } | {
            body: components["schemas"]["CommandResult"];
            /** Format: u-int64 */
            id: number;
            /** Format: u-int16 */
            status: number;
            /** @enum {string} */
            type: "result";
        };
        /** @description What a client sends. It chooses the `id` of each subscription and of each command. */
        FeedRequest: {
            /** Format: u-int64 */
            id: number;
            /** @description The venue unless given. */
            ledger?: components["schemas"]["LedgerId"];
            resume?: components["schemas"]["Resume"] | null;
            topic: components["schemas"]["FeedTopic"];
            /** @enum {string} */
            type: "subscribe";
        } | {
            /** Format: u-int64 */
            id: number;
            /** @enum {string} */
            type: "unsubscribe";
        } | {
            /** @enum {string} */
            type: "mark";
        } | {
            /** Format: u-int64 */
            id: number;
            /** @description The body of `POST /v1/commands`. */
            signed: components["schemas"]["Signed"];
            /** @description Whether a replica is to sign its receipt, as with the header `tidewater-signed`. */
            signed_result?: boolean;
            /** @enum {string} */
            type: "command";
        };
        FeedTopic: {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "account";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "collateral";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "margin";
        } | {
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "book";
        } | {
            /**
             * Format: u-int32
             * @description On each side: 1, 5, 10, 20, 50 or 100.
             */
            levels: number;
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "depth";
        } | {
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "trades";
        } | {
            /** @enum {string} */
            type: "prices";
        } | {
            /** @enum {string} */
            type: "links";
        };
        /**
         * @description How an account stood just before a breach or a seizure. Version 1 of the rules recorded none.
         *
         *     The totals cover the whole account, even where a list is cut short.
         */
        Figures: {
            assets: components["schemas"]["AssetFigures"][];
            cash: components["schemas"]["Usd"];
            /** @description What its positions cost. Shorts count as negative. */
            cost: components["schemas"]["Usd"];
            credit: components["schemas"]["Usd"];
            /** @description What it owed: its balance, if that was negative. */
            debt: components["schemas"]["Usd"];
            /** @description Credit + balance, less unconfirmed seizures on liens that may have expired. */
            equity: components["schemas"]["Usd"];
            /** @description Funding that had accrued to it and was not yet in its cash. */
            funding: components["schemas"]["Usd"];
            markets: components["schemas"]["MarketFigures"][];
            /** @description The maintenance margin that its positions needed. */
            requirement: components["schemas"]["Usd"];
            /** @description Their value at the marks, less `cost`. */
            unrealised: components["schemas"]["Usd"];
        };
        /** @description One account's side of a trade. */
        Fill: {
            /** @description The account's cash afterwards. */
            cash: components["schemas"]["Usd"];
            client_id?: components["schemas"]["ClientOrderId"] | null;
            /** @description Goes from cash to the fund. A maker's rebate is negative. */
            fee: components["schemas"]["Usd"];
            kind: components["schemas"]["FillKind"];
            maker: boolean;
            market: components["schemas"]["MarketId"];
            /** @description What `size` cost, exactly, with the same sign. */
            notional: components["schemas"]["Usd"];
            order?: components["schemas"]["OrderId"] | null;
            /** @description The position afterwards. */
            position: components["schemas"]["Size"];
            price: components["schemas"]["Price"];
            /** @description Goes to cash, for the part of the position that this closed. */
            realised: components["schemas"]["Usd"];
            /** @description Positive for a purchase, and negative for a sale. */
            size: components["schemas"]["Size"];
            trade?: components["schemas"]["TradeId"] | null;
        };
        /** @enum {string} */
        FillKind: "order" | "liquidation" | "lapse" | "takeover" | "deleverage" | "delisting";
        Finding: {
            /** @description The stable name of the kind of trouble. */
            code: string;
            fix: string;
            problem: string;
            severity: components["schemas"]["Severity"];
        };
        Findings: {
            findings: components["schemas"]["Finding"][];
        };
        /** @description Dollars for one contract. */
        FinePrice: string;
        Forecast: {
            accounts: components["schemas"]["Affected"][];
            /**
             * Format: u-int64
             * @description How many accounts were affected in any way, of which `accounts` lists the worst.
             */
            affected: number;
            /** @description The block that it starts from. */
            at: components["schemas"]["BlockInfo"];
            /** Format: u-int64 */
            bankrupt: number;
            /**
             * Format: u-int64
             * @description How many accounts fell into breach.
             */
            breached: number;
            /** @description The value of the positions closed by force, and how much of that the fund took over. */
            closed: components["schemas"]["Usd"];
            /** @description The largest deficit just before a dark ledger is back, or at the end. Payouts are cut by it. */
            deficit_highest: components["schemas"]["Usd"];
            /**
             * Format: u-int64
             * @description How many had profitable positions closed against those.
             */
            deleveraged: number;
            fund_after: components["schemas"]["Usd"];
            /** @description The insurance fund's value. */
            fund_before: components["schemas"]["Usd"];
            fund_lowest: components["schemas"]["Usd"];
            /** @description How much of the venue's time it covers. */
            lasted: components["schemas"]["Span"];
            /**
             * Format: u-int64
             * @description How many had positions closed by force, and how many of those were bankrupt.
             */
            liquidated: number;
            /** @description The prices that moved, or ended in doubt. */
            prices: components["schemas"]["PriceMove"][];
            seized: components["schemas"]["Seized"][];
            /** @description The ledgers whose links were not fresh at the start, and so stayed dark. */
            stale_links: string[];
            /**
             * Format: u-int64
             * @description How many are still in breach at the end, waiting for the book or for a price.
             */
            still_in_breach: number;
            taken_over: components["schemas"]["Usd"];
            /** @description What write-downs took from traders' gains. */
            written_down: components["schemas"]["Usd"];
        };
        /** @description Why a link is frozen. */
        Freeze: {
            cause: components["schemas"]["FreezeCause"];
            evidence?: components["schemas"]["Certificate"] | null;
        };
        /** @enum {string} */
        FreezeCause: "contradiction" | "peer" | "suspended" | "restored" | "past_limit";
        /** @description The roots of the perfect subtrees that cover a lane's first `size` messages, largest first. */
        Frontier: {
            roots: components["schemas"]["Hash"][];
            /** Format: u-int64 */
            size: number;
        };
        /** @description One charge of funding in a market. */
        FundingRate: {
            /** Format: u-int64 */
            block: number;
            open?: components["schemas"]["Span"] | null;
            per_contract?: components["schemas"]["FinePrice"] | null;
            /** @description For eight hours. Longs pay when it is positive. */
            rate: components["schemas"]["Rate"];
            stamp: components["schemas"]["Stamp"];
            /** @description Whether its block was lost when the venue was restored from a backup. */
            undone: boolean;
        };
        GateAsset: {
            /** @description A deposit is parked if it would take the supply and the unpaid redemptions past this. */
            allowance: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @description What each redemption costs on top of its amount. It is not refunded. */
            fee: components["schemas"]["Amount"];
            /** @description A smaller deposit is parked, and a smaller redemption is refused. */
            minimum: components["schemas"]["Amount"];
        };
        /** @description What waits at a gate. */
        GateBacklog: {
            debts: components["schemas"]["GateDebt"][];
            parked: components["schemas"]["ParkedDeposit"][];
            /** @description The redemptions that have no slot yet, oldest first. */
            queued: components["schemas"]["Redemption"][];
        };
        /** @description One asset's totals at the gate. */
        GateBooks: {
            asset: components["schemas"]["AssetId"];
            burned: components["schemas"]["Amount"];
            /** @description The units that the gate has ever minted and burned. They wrap around at 2⁶⁴ millionths. */
            credited: components["schemas"]["Amount"];
            /** @description The supply, with what is parked and unpaid. */
            owed: components["schemas"]["Amount"];
            parked: components["schemas"]["Amount"];
            payable?: components["schemas"]["Amount"] | null;
            /** @description What the outside holds, going by the reports. While it is under `owed`, nothing is redeemed. */
            reserve: components["schemas"]["Amount"];
            /** @description Redemptions that the outside has not been reported to have paid. */
            unpaid: components["schemas"]["Amount"];
        };
        /** @description What the outside paid `owner` in blocks that a restore lost, and the gate could not burn. */
        GateDebt: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            owner: components["schemas"]["Key"];
        };
        /** @description One thing that the gate did with `amount` of an asset. */
        GateEntry: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @description The owner's free balance afterwards. */
            free: components["schemas"]["Amount"];
            kind: components["schemas"]["GateEntryKind"];
            /**
             * Format: u-int64
             * @description The deposit's number or the redemption's id, if it is about one.
             */
            number?: number | null;
            owner?: components["schemas"]["Key"] | null;
            /** @description The outside's reference. Until a redemption has one, this is its destination. */
            reference: string;
            /** Format: u-int64 */
            slot?: number | null;
        };
        /** @enum {string} */
        GateEntryKind: "deposit" | "deposit_parked" | "deposit_assigned" | "redemption" | "redemption_fee" | "fee_earned" | "redemption_issued" | "redemption_paid" | "redemption_refunded" | "redemption_forgotten" | "debt_burned" | "debt_passed" | "unknown_payment" | "reserve_covered";
        GateIfAny: components["schemas"]["GateView"] | null;
        GateItem: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            reference: string;
            to: string;
            /** @enum {string} */
            type: "deposit";
        } | {
            redemption?: components["schemas"]["Redemption"] | null;
            reference: string;
            /** Format: u-int64 */
            slot: number;
            succeeded: boolean;
            /** @enum {string} */
            type: "used";
        } | {
            call: string;
            /** @enum {string} */
            type: "call";
        };
        /** @description Where a gate is in its recovery from a restore. */
        GatePhase: {
            /** @enum {string} */
            type: "open";
        } | {
            /** @enum {string} */
            type: "unconfirmed";
        } | {
            /** @enum {string} */
            type: "reading";
        } | {
            /** @enum {string} */
            type: "spending";
            /** Format: u-int64 */
            until: number;
        } | {
            /** @enum {string} */
            type: "recovered";
        };
        /** @description How far a gate has followed the outside. */
        GateProgress: {
            /** Format: u-int64 */
            cursor: number;
            /**
             * Format: u-int64
             * @description How many deposits have been reported. They are numbered from 1.
             */
            deposits: number;
            mark: string;
            /**
             * Format: u-int64
             * @description The first slot that has not been reported as used.
             */
            next_slot: number;
            phase: components["schemas"]["GatePhase"];
            /** @description The stamp of the ledger's last restore, or 0. */
            restore: components["schemas"]["Stamp"];
        };
        /** @description A part of the outside's log. It takes effect once enough signers have sent the very same. */
        GateReport: {
            /**
             * Format: u-int64
             * @description The gate's cursor.
             */
            after: number;
            /** @description Whether the log had nothing final after `upto`. */
            at_end: boolean;
            items: components["schemas"]["GateItem"][];
            /** @description Anything that names that position, such as a block's hash. The gate only keeps it. */
            mark: string;
            /** @description What the outside held at `upto`, for any of its assets. */
            reserves: components["schemas"]["GateReserve"][];
            /** @description The gate's `restore`, which the signer read before it read the log. */
            restore: components["schemas"]["Stamp"];
            /**
             * Format: u-int64
             * @description The position in the log that `items` reach, which becomes the cursor.
             */
            upto: number;
        };
        GateReserve: {
            asset: components["schemas"]["AssetId"];
            held: components["schemas"]["Amount"];
            payable?: components["schemas"]["Amount"] | null;
        };
        GateSigner: {
            /** @description When it last sent a report that followed the cursor, or else when the terms were set. */
            heard_at: components["schemas"]["Stamp"];
            signer: components["schemas"]["Key"];
        };
        GateSlot: {
            endorsements: components["schemas"]["Endorsement"][];
            purpose: components["schemas"]["SlotPurpose"];
            /** Format: u-int64 */
            slot: number;
        };
        /** @description What a ledger's operators decide about its gate. */
        GateTerms: {
            /** @description In order of id. These refuse `mint`, and none can be taken out again. */
            assets: components["schemas"]["GateAsset"][];
            fees_to?: components["schemas"]["Key"] | null;
            /**
             * Format: u-int64
             * @description The outside's next slot when the gate was first set. It never changes.
             */
            first_slot: number;
            signers: components["schemas"]["Key"][];
            /**
             * Format: u-int8
             * @description How many signers must send the same report. It is more than half of them.
             */
            threshold: number;
            /**
             * Format: u-int16
             * @description How many slots may be issued past the last that was reported as used. It never changes.
             */
            window: number;
        };
        GateView: {
            books: components["schemas"]["GateBooks"][];
            /** @description The calls that wait for a slot. */
            calls: string[];
            /** @description A running hash of every deposit and used slot that it has taken. */
            digest: components["schemas"]["Hash"];
            /** @description In the order of the terms' signers. */
            heard: components["schemas"]["GateSigner"][];
            progress: components["schemas"]["GateProgress"];
            /** @description From `next_slot` on, in order. */
            slots: components["schemas"]["GateSlot"][];
            terms: components["schemas"]["GateTerms"];
            /** @description The reports that wait for more signers. */
            votes: components["schemas"]["GateVote"][];
        };
        GateVote: {
            /** @description The digest of its last report. */
            report: components["schemas"]["Hash"];
            signer: components["schemas"]["Key"];
        };
        /** @description One recipient of newly minted units. */
        Grant: {
            amount: components["schemas"]["Amount"];
            to: components["schemas"]["Key"];
        };
        /**
         * Format: u-int8
         * @description A trader's own number for a group of its orders, from 0 to 255.
         */
        GroupId: number;
        /** @description What happened to one account. */
        Harm: {
            bankrupt: boolean;
            breached: boolean;
            /** @description The value of its positions that were closed by force, and the fees for that. */
            closed: components["schemas"]["Usd"];
            /** @description The value of its positions that were closed against another account's. */
            deleveraged: components["schemas"]["Usd"];
            fees: components["schemas"]["Usd"];
            /** @description The debt that seizures of its collateral paid. */
            seized: components["schemas"]["Usd"];
            written_down: components["schemas"]["Usd"];
        };
        /** @description A SHA-256 hash. */
        Hash: string;
        /**
         * Format: u-int64
         * @description A collateral ledger's measure of time. It rises by one at most once a `pace`.
         */
        Height: number;
        /** @description A seizure whose units are held for their owner while their price is in doubt. */
        HeldSeizure: {
            account: components["schemas"]["Key"];
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            id: components["schemas"]["SeizureId"];
            /** @description The units of the seizure just before it, and the cash that those raised at the old price. */
            paid: components["schemas"]["Amount"];
            raised: components["schemas"]["Usd"];
        };
        /** @description All that the venue holds of one asset for an owner. */
        HeldUnits: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
        };
        /** @enum {string} */
        HistoryState: "current" | "behind" | "stuck" | "ended";
        /** @description How a gateway's history of one ledger is doing. */
        HistoryStatus: {
            /**
             * Format: u-int64
             * @description How much older that is than the ledger's newest, or how long ago it was stored if the
             *     gateway cannot hear the ledger.
             */
            behind_ms: number;
            complete_until?: components["schemas"]["Stamp"] | null;
            /** @description Why the last try to read or store blocks failed, if it did. */
            error?: string | null;
            /** @description Blocks that it has lost. */
            gaps: components["schemas"]["Blocks"][];
            ledger: components["schemas"]["LedgerId"];
            name: string;
            state: components["schemas"]["HistoryState"];
            /**
             * Format: u-int64
             * @description The last block stored.
             */
            through: number;
        };
        Holdings: {
            balances: components["schemas"]["Balance"][];
            keepers: components["schemas"]["Keeper"][];
            liens: components["schemas"]["Lien"][];
        };
        /** @description What one ledger has done to a lien and the other has not yet confirmed. */
        InFlight: {
            /** @description Whether a later expiry is on its way to the venue. */
            extension: boolean;
            /** @description Locked, and on its way to the venue. */
            locking: components["schemas"]["Amount"];
            /** @description Released by the venue, and on its way back. */
            releasing: components["schemas"]["Amount"];
            /** @description Seized by the venue, with no result yet. */
            seizing: components["schemas"]["Amount"];
        };
        /** @description One item of a batch. Each succeeds or fails by itself. */
        Instruction: {
            order: components["schemas"]["NewOrder"];
            /** @enum {string} */
            type: "place";
        } | {
            order: components["schemas"]["OrderRef"];
            price: components["schemas"]["Price"];
            size: components["schemas"]["Size"];
            /** @enum {string} */
            type: "amend";
        } | {
            order: components["schemas"]["OrderRef"];
            /** @enum {string} */
            type: "cancel";
        } | {
            market?: components["schemas"]["MarketId"] | null;
            /** @enum {string} */
            type: "cancel_all";
        } | {
            order: components["schemas"]["OrderRef"];
            price?: components["schemas"]["Price"] | null;
            total?: components["schemas"]["Size"] | null;
            trigger?: components["schemas"]["Price"] | null;
            /** @enum {string} */
            type: "modify";
        } | {
            options: components["schemas"]["OrderOptions"];
            order: components["schemas"]["NewOrder"];
            /** @enum {string} */
            type: "place_with";
        } | {
            group: components["schemas"]["GroupId"];
            /** @enum {string} */
            type: "cancel_group";
        } | {
            after?: components["schemas"]["Span"] | null;
            group: components["schemas"]["GroupId"];
            /** @enum {string} */
            type: "group_switch";
        } | {
            group: components["schemas"]["GroupId"];
            protection?: components["schemas"]["Protection"] | null;
            /** @enum {string} */
            type: "protect_group";
        };
        /** @description What one instruction did. */
        InstructionResult: {
            filled: components["schemas"]["Size"];
            notional: components["schemas"]["Usd"];
            open: components["schemas"]["Size"];
            order: components["schemas"]["OrderId"];
            /** @enum {string} */
            type: "placed";
        } | {
            /** Format: u-int32 */
            orders: number;
            /** @enum {string} */
            type: "cancelled";
        } | {
            refusal: components["schemas"]["Refusal"];
            /** @enum {string} */
            type: "refused";
        };
        /** @description An owner's keeper for one asset. */
        Keeper: {
            asset: components["schemas"]["AssetId"];
            /** @description How much it may still lock. */
            budget: components["schemas"]["Amount"];
            key: components["schemas"]["Key"];
            lien_life_max: components["schemas"]["Span"];
            until: components["schemas"]["Stamp"];
        };
        /** @description What an owner allows a keeper to do with one asset. */
        KeeperTerms: {
            /** @description How much it may lock in all. With none, it can only renew. */
            budget: components["schemas"]["Amount"];
            key: components["schemas"]["Key"];
            /** @description A lien that the keeper changes may then have at most this long left. */
            lien_life_max: components["schemas"]["Span"];
            /** @description How long the approval lasts. */
            life: components["schemas"]["Span"];
        };
        /** @description An Ed25519 public key. A trader's key is also the name of its account. */
        Key: string;
        /** @description Five keys, of which three must sign. */
        KeySet: components["schemas"]["Key"][];
        /**
         * @description What an entry is about.
         * @enum {string}
         */
        Kind: "fill" | "funding" | "seizure" | "payout" | "lien" | "breach" | "cash";
        LaneRewind: {
            /** @description The last point that both sides agree on. */
            agreed: components["schemas"]["Frontier"];
            /** @description The messages from there on, as far as this ledger has pruned them. */
            pruned: components["schemas"]["Payload"][];
        };
        /** @description A lane as its two ends see it. What depends on a silent ledger is left out. */
        LaneSurvey: components["schemas"]["Route"] & {
            cursor?: components["schemas"]["Cursor"] | null;
            /**
             * Format: u-int64
             * @description How long the oldest that the source has not seen applied has waited, or 0 if none waits.
             */
            oldest_ms?: number | null;
            /**
             * Format: u-int64
             * @description How many messages the source has sent past that.
             */
            waiting?: number | null;
        };
        /** @description The backlog is `sent` − `acknowledged`. */
        LaneView: {
            /** Format: u-int64 */
            acknowledged: number;
            oldest_age?: components["schemas"]["Span"] | null;
            /** Format: u-int64 */
            sent: number;
        };
        Lanes: {
            lanes: components["schemas"]["LaneSurvey"][];
        };
        /**
         * Format: u-int16
         * @description A ledger's place in the deployment. The venue is 0.
         */
        LedgerId: number;
        LedgerInfo: {
            /** @description The keys that sign checkpoints in epoch 0, one for each replica. */
            link_keys: components["schemas"]["KeySet"];
            name: string;
            operators: components["schemas"]["KeySet"];
            replica: components["schemas"]["ReplicaInfo"][];
        };
        LedgerSurvey: components["schemas"]["Reading"] & {
            closed?: components["schemas"]["Reopening"] | null;
            leader?: components["schemas"]["ReplicaId"] | null;
            replicas: components["schemas"]["ReplicaSurvey"][];
            /**
             * Format: u-int16
             * @description The version of the rules that it runs.
             */
            version?: number | null;
        };
        /** @description A ledger's replicated configuration and the state of its links. */
        LedgerView: {
            /** @description At the venue: the collateral ledgers that joined after the founding, in order. */
            added: components["schemas"]["AddedLedger"][];
            links: components["schemas"]["LinkView"][];
            operators: components["schemas"]["KeySet"];
            /** @description The timing that it was founded with. */
            protocol: components["schemas"]["Protocol"];
            replicas: components["schemas"]["ReplicaInfo"][];
            /** @description Oldest first. */
            restores: components["schemas"]["Restore"][];
        };
        Level: {
            price: components["schemas"]["Price"];
            size: components["schemas"]["Size"];
        };
        /** @description Collateral locked for the venue. `locked` = `remaining` + `seized` + `dropped`, while it lives. */
        Lien: {
            asset: components["schemas"]["AssetId"];
            dropped: components["schemas"]["Amount"];
            end?: components["schemas"]["Height"] | null;
            /** @description The owner's date. Credit stops before it, and a healthy venue frees the lien by then. */
            expiry: components["schemas"]["Height"];
            id: components["schemas"]["LienId"];
            locked: components["schemas"]["Amount"];
            owner: components["schemas"]["Key"];
            remaining: components["schemas"]["Amount"];
            seized: components["schemas"]["Amount"];
        };
        /** @enum {string} */
        LienChange: "locked" | "topped_up" | "extended" | "released" | "seized" | "expired";
        /** @description Chooses among an owner's liens, or the claims and seizures on them. The default chooses none. */
        LienFilter: {
            /** @default null */
            before?: components["schemas"]["LienId"] | null;
            /**
             * Format: u-int32
             * @description At most this many, with the highest ids.
             * @default 0
             */
            limit?: number;
            /** @default null */
            only?: components["schemas"]["LienId"] | null;
        };
        /** @description A lien: its ledger's id, a dash and its serial. */
        LienId: string;
        LienPage: {
            items: components["schemas"]["Lien"][];
            next?: components["schemas"]["LienId"] | null;
        };
        LienScan: {
            liens: components["schemas"]["Lien"][];
            /**
             * Format: u-int64
             * @description The `from` of the next page, if there is one.
             */
            next?: number | null;
        };
        LienWhereabouts: {
            asset: components["schemas"]["AssetId"];
            claim?: components["schemas"]["Claim"] | null;
            /** @description When it returns by itself. If its own ledger is silent, this is as far as the venue knows. */
            end: components["schemas"]["Height"];
            expiry: components["schemas"]["Height"];
            id: components["schemas"]["LienId"];
            in_flight?: components["schemas"]["InFlight"] | null;
            lien?: components["schemas"]["Lien"] | null;
            link_fresh?: boolean | null;
            renew_within?: components["schemas"]["Span"] | null;
            time_left?: components["schemas"]["Span"] | null;
            time_to_end?: components["schemas"]["Span"] | null;
        };
        /** @description What a ledger knows of link keys, over all its links. */
        LinkKeys: {
            latest?: components["schemas"]["KeySet"] | null;
            /** @description Its own keys that any link has stopped using. */
            retired: components["schemas"]["Key"][];
            /** @description Its peers' keys that were handed over, since each link's last repair. */
            retired_by_peers: components["schemas"]["Key"][];
            /** @description The peers for which it signs nothing, because it was restored. */
            silent: components["schemas"]["LedgerId"][];
        };
        /** @enum {string} */
        LinkState: "fresh" | "stale" | "frozen" | "unknown" | "stuck" | "retired";
        /** @description Both directions between the venue and one collateral ledger. */
        LinkSurvey: {
            /** Format: u-int64 */
            backlog_from_venue?: number | null;
            /**
             * Format: u-int64
             * @description Messages that their sender has not yet seen applied.
             */
            backlog_to_venue?: number | null;
            bound?: components["schemas"]["Bound"] | null;
            /**
             * Format: u-int64
             * @description The age of the newest round trip.
             */
            lag_ms?: number | null;
            ledger: components["schemas"]["LedgerId"];
            name: string;
            /** Format: u-int64 */
            oldest_from_venue_ms?: number | null;
            /**
             * Format: u-int64
             * @description How long the oldest of those has waited.
             */
            oldest_to_venue_ms?: number | null;
            state: components["schemas"]["LinkState"];
        };
        /** @description Both directions between a ledger and one peer, as that ledger sees them. */
        LinkView: {
            bound?: components["schemas"]["Bound"] | null;
            frozen?: components["schemas"]["Freeze"] | null;
            /** @description What has been applied of each lane from the peer. */
            inbound: components["schemas"]["Frontier"][];
            lag?: components["schemas"]["Span"] | null;
            /**
             * Format: u-int32
             * @description The epoch of the last repair, or 0. The ends differ while only one half of a repair has run.
             */
            lane_epoch: number;
            outbound: components["schemas"]["LaneView"][];
            /** Format: u-int32 */
            own_epoch: number;
            own_keys: components["schemas"]["KeySet"];
            peer: components["schemas"]["LedgerId"];
            /** Format: u-int32 */
            peer_epoch: number;
            peer_keys: components["schemas"]["KeySet"];
            /** @description At the venue: whether its half of a repair has run, and the statement has yet to end. */
            restating: boolean;
            /** @description At the venue: whether its operators have retired the peer. */
            retired: boolean;
        };
        ListedAsset: {
            asset: components["schemas"]["Asset"];
            doubt?: components["schemas"]["Doubt"] | null;
            fresh: boolean;
            price?: components["schemas"]["Price"] | null;
        };
        ListedMarket: {
            doubt?: components["schemas"]["Doubt"] | null;
            fresh: boolean;
            /** @description What counts against the insurance fund's caps in this settlement interval. */
            fund_risk: components["schemas"]["Usd"];
            funding_rate: components["schemas"]["Rate"];
            mark?: components["schemas"]["Price"] | null;
            market: components["schemas"]["Market"];
            open_interest: components["schemas"]["Size"];
            status: components["schemas"]["MarketStatus"];
        };
        ListedReporter: {
            key: components["schemas"]["Key"];
            reported_at?: components["schemas"]["Stamp"] | null;
            /** @description Whether it has no report that is recent enough to count. */
            silent: boolean;
        };
        Listings: {
            assets: components["schemas"]["ListedAsset"][];
            fee_tiers: components["schemas"]["FeeTier"][];
            /** @description The share of its value that the fund may put at risk in all markets in one interval. */
            fund_total_cap: components["schemas"]["Rate"];
            markets: components["schemas"]["ListedMarket"][];
            /** @description The next settlement, which seizes what accounts owe, comes no sooner than this. */
            next_settlement: components["schemas"]["Stamp"];
            terms: components["schemas"]["VenueTerms"];
        };
        Margin: {
            /** @description Cash, unrealised result and unpaid funding. When negative, it is what the account owes. */
            balance: components["schemas"]["Usd"];
            cash: components["schemas"]["Usd"];
            credit: components["schemas"]["Usd"];
            /**
             * @description Credit + balance, less unconfirmed seizures on liens that may have expired. The account is
             *     in breach when this is below `maintenance`, counting those whose liens are only in overtime.
             */
            equity: components["schemas"]["Usd"];
            /** @description What is left for new risk. */
            free: components["schemas"]["Usd"];
            /** @description What positions and resting orders need. */
            initial: components["schemas"]["Usd"];
            maintenance: components["schemas"]["Usd"];
        };
        /** @description A perpetual market's terms. */
        Market: {
            /** @description How far from the mark a fill may be. */
            band: components["schemas"]["Rate"];
            id: components["schemas"]["MarketId"];
            initial_margin: components["schemas"]["Rate"];
            /** @description Sizes are multiples of this. */
            lot: components["schemas"]["Size"];
            maintenance_margin: components["schemas"]["Rate"];
            maker_fee: components["schemas"]["Rate"];
            name: string;
            /** @description The most that all longs together may hold. */
            open_interest_cap: components["schemas"]["Size"];
            taker_fee: components["schemas"]["Rate"];
            /** @description Prices are multiples of this. `tick` × `lot` is a whole number of micro-dollars. */
            tick: components["schemas"]["Price"];
        };
        /** @description One part of an [`Operation::SetMarkets`]. */
        MarketChange: {
            market: components["schemas"]["Market"];
            /** @enum {string} */
            type: "terms";
        } | {
            market: components["schemas"]["MarketId"];
            status: components["schemas"]["MarketStatus"];
            /** @enum {string} */
            type: "status";
        };
        /** @description One candle for all of a market's trades in the last day. */
        MarketDay: components["schemas"]["Candle"] & {
            market: components["schemas"]["MarketId"];
        };
        /** @description One position, at its mark. */
        MarketFigures: {
            maintenance_margin: components["schemas"]["Rate"];
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["Price"];
            size: components["schemas"]["Size"];
        };
        /**
         * Format: u-int16
         * @description A perpetual market.
         */
        MarketId: number;
        MarketName: {
            id: components["schemas"]["MarketId"];
            name: string;
        };
        MarketPrice: {
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["Price"];
        };
        /**
         * @description What the operators allow in a market.
         * @enum {string}
         */
        MarketStatus: "open" | "reduce_only" | "halted" | "delisted";
        Message: {
            added: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            expiry: components["schemas"]["Height"];
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "locked";
        } | {
            amount?: components["schemas"]["Amount"] | null;
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "release_asked";
        } | {
            executed: boolean;
            seizure: components["schemas"]["SeizureId"];
            /** @enum {string} */
            type: "seizure_result";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "pool_funded";
        } | {
            amount: components["schemas"]["Amount"];
            lien: components["schemas"]["LienId"];
            seizure: components["schemas"]["SeizureId"];
            /** @enum {string} */
            type: "seize";
        } | {
            amount: components["schemas"]["Amount"];
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "drop";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            payout: components["schemas"]["PayoutId"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "payout";
        } | {
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            refusal: components["schemas"]["Refusal"];
            /** @enum {string} */
            type: "release_refused";
        } | {
            amount?: components["schemas"]["Amount"] | null;
            deadline: components["schemas"]["Height"];
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            seize_max?: components["schemas"]["Usd"] | null;
            /** @enum {string} */
            type: "release_requested";
        } | {
            asset: components["schemas"]["AssetId"];
            expiry: components["schemas"]["Height"];
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            remaining: components["schemas"]["Amount"];
            /** @enum {string} */
            type: "stated_lien";
        } | {
            totals: components["schemas"]["Totals"];
            /** @enum {string} */
            type: "stated_totals";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "stated_pool";
        } | {
            height: components["schemas"]["Height"];
            /** @enum {string} */
            type: "statement_end";
        } | {
            /** @enum {string} */
            type: "count_seizures";
        } | {
            /** @enum {string} */
            type: "count_payouts";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "lower_minimum";
        } | {
            /** @enum {string} */
            type: "runs";
            /** Format: u-int16 */
            version: number;
        } | {
            added: components["schemas"]["Amount"];
            /** Format: u-int32 */
            epoch: number;
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "stated_top_ups";
        } | {
            seizures: components["schemas"]["SeizureId"][];
            /** @enum {string} */
            type: "seizures_executed";
        } | {
            amount?: components["schemas"]["Amount"] | null;
            deadline: components["schemas"]["Height"];
            lien: components["schemas"]["LienId"];
            owner: components["schemas"]["Key"];
            seize_max?: components["schemas"]["Usd"] | null;
            /** @enum {string} */
            type: "move_requested";
        } | {
            deadline: components["schemas"]["Height"];
            granted: boolean;
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "move_answered";
        } | {
            overtime: components["schemas"]["Overtime"];
            /** @enum {string} */
            type: "overtime";
        } | {
            asset: components["schemas"]["AssetId"];
            backed: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "reserve";
        };
        /** @description Markets and assets in the order of their ids, without their terms. */
        Names: {
            /** @default [] */
            asset?: components["schemas"]["AssetName"][];
            /** @default [] */
            market?: components["schemas"]["MarketName"][];
        };
        NearBreach: {
            account: components["schemas"]["Key"];
            equity: components["schemas"]["Usd"];
            maintenance: components["schemas"]["Usd"];
            margin_ratio?: components["schemas"]["Rate"] | null;
        };
        Nearest: {
            /** @description Nearest first. */
            accounts: components["schemas"]["NearBreach"][];
            at: components["schemas"]["BlockInfo"];
        };
        /** @description An order to place. */
        NewOrder: {
            client_id?: components["schemas"]["ClientOrderId"] | null;
            kind: components["schemas"]["OrderKind"];
            market: components["schemas"]["MarketId"];
            /** @description Never let this order grow or flip the position. */
            reduce_only?: boolean;
            side: components["schemas"]["Side"];
            size: components["schemas"]["Size"];
            trigger?: components["schemas"]["Trigger"] | null;
        };
        /** @description Random bytes that are new for each read, so that no earlier answer can pass for its own. */
        Nonce: string;
        /** @description The options of one open order. */
        OpenOptions: {
            entry?: components["schemas"]["OrderId"] | null;
            options: components["schemas"]["OrderOptions"];
            order: components["schemas"]["OrderId"];
        };
        /** @description An order on the book, or held for its trigger. */
        OpenOrder: {
            id: components["schemas"]["OrderId"];
            /** @description What was asked for, with `size` being what is left. */
            order: components["schemas"]["NewOrder"];
        };
        Operation: {
            market: components["schemas"]["Market"];
            /** @enum {string} */
            type: "set_market";
        } | {
            asset: components["schemas"]["Asset"];
            /** @enum {string} */
            type: "set_asset";
        } | {
            terms: components["schemas"]["VenueTerms"];
            /** @enum {string} */
            type: "set_terms";
        } | {
            asset: components["schemas"]["AssetId"];
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "draw_fund";
            value: components["schemas"]["Usd"];
        } | {
            keys: components["schemas"]["KeySet"];
            /** @enum {string} */
            type: "rotate_keys";
        } | {
            operators: components["schemas"]["KeySet"];
            /** @enum {string} */
            type: "set_operators";
        } | {
            replica: components["schemas"]["ReplicaId"];
            /** @enum {string} */
            type: "replace_replica";
            with: components["schemas"]["ReplicaInfo"];
        } | {
            to: components["schemas"]["ReplicaId"];
            /** @enum {string} */
            type: "hand_over";
        } | {
            rewind: components["schemas"]["Rewind"];
            /** @enum {string} */
            type: "rewind_link";
        } | {
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "suspend_link";
        } | {
            repair: components["schemas"]["Repair"];
            /** @enum {string} */
            type: "repair_link";
        } | {
            asset: components["schemas"]["AssetId"];
            cap: components["schemas"]["Amount"];
            /** @enum {string} */
            type: "set_supply_cap";
        } | {
            /** @enum {string} */
            type: "end_grace";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "set_minimum_balance";
        } | {
            of: components["schemas"]["Priced"];
            price: components["schemas"]["Price"];
            /** @enum {string} */
            type: "confirm_price";
        } | {
            market: components["schemas"]["MarketId"];
            status: components["schemas"]["MarketStatus"];
            /** @enum {string} */
            type: "set_market_status";
        } | {
            market: components["schemas"]["MarketId"];
            price: components["schemas"]["Price"];
            /** @enum {string} */
            type: "delist";
        } | {
            total: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "set_fund_cap";
        } | {
            info: components["schemas"]["LedgerInfo"];
            ledger: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "add_ledger";
        } | {
            ledger: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "retire_ledger";
        } | {
            tiers: components["schemas"]["FeeTier"][];
            /** @enum {string} */
            type: "set_fee_tiers";
        } | {
            /** @enum {string} */
            type: "activate";
            version: components["schemas"]["Version"];
        } | {
            identities: components["schemas"]["KeySet"];
            /** @enum {string} */
            type: "confirm_replicas";
        } | {
            charges: components["schemas"]["Charge"][];
            /** @enum {string} */
            type: "charge_shortfalls";
        } | {
            total_max: components["schemas"]["Usd"];
            /** @enum {string} */
            type: "accept_shortfalls";
        } | {
            abandoned: components["schemas"]["LedgerId"][];
            /** Format: u-int16 */
            ledgers: number;
            /** @enum {string} */
            type: "reopen";
        } | {
            /** Format: u-int64 */
            cursor?: number | null;
            terms: components["schemas"]["GateTerms"];
            /** @enum {string} */
            type: "set_gate";
        } | {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /** Format: u-int64 */
            deposit: number;
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "assign_deposit";
        } | {
            changes: components["schemas"]["MarketChange"][];
            /** @enum {string} */
            type: "set_markets";
        } | {
            /** @enum {string} */
            type: "halt_all";
        };
        /**
         * @description Why an open order changed.
         * @enum {string}
         */
        OrderChange: "opened" | "amended" | "triggered" | "partly_filled" | "filled" | "cancelled" | "self_trade" | "margin_short" | "link_stale" | "nothing_to_reduce" | "outside_band" | "open_interest_cap" | "dead_mans_switch" | "liquidation" | "prices_stale" | "match_limit" | "would_cross" | "delisted" | "expired" | "protection" | "other_leg_filled";
        /** @description Chooses among an account's open orders. The default chooses none. */
        OrderFilter: {
            /** @default null */
            before?: components["schemas"]["OrderId"] | null;
            /**
             * Format: u-int32
             * @description At most this many, with the highest ids.
             * @default 0
             */
            limit?: number;
            /** @default null */
            market?: components["schemas"]["MarketId"] | null;
            /**
             * @description Only these, of which there may be 1,000.
             * @default null
             */
            only?: components["schemas"]["OrderRef"][] | null;
        };
        /** @description One of an account's groups of orders. */
        OrderGroup: {
            cancel_at?: components["schemas"]["Stamp"] | null;
            /** @description Whether its protection has tripped, and it still refuses orders. */
            frozen: boolean;
            id: components["schemas"]["GroupId"];
            protection?: components["schemas"]["Protection"] | null;
        };
        /**
         * Format: u-int64
         * @description The venue's number for an order, never reused.
         */
        OrderId: number;
        /** @description How an order meets the book. */
        OrderKind: {
            price: components["schemas"]["Price"];
            /** @enum {string} */
            type: "limit";
        } | {
            price: components["schemas"]["Price"];
            /** @enum {string} */
            type: "immediate_or_cancel";
        } | {
            price: components["schemas"]["Price"];
            /** @enum {string} */
            type: "post_only";
        } | {
            slippage: components["schemas"]["Rate"];
            /** @enum {string} */
            type: "market";
        };
        /** @description The options of an order, beyond those that every version has. */
        OrderOptions: {
            bracket?: components["schemas"]["Bracket"] | null;
            expires_at?: components["schemas"]["Stamp"] | null;
            group?: components["schemas"]["GroupId"] | null;
            trail?: components["schemas"]["Rate"] | null;
        };
        OrderPage: {
            items: components["schemas"]["OpenOrder"][];
            /** Format: u-int64 */
            next?: number | null;
        };
        /** @description An open order, by the venue's id or by the trader's own. */
        OrderRef: {
            id: components["schemas"]["OrderId"];
        } | {
            client_id: components["schemas"]["ClientOrderId"];
        };
        /** @description An order, and what has become of it. */
        OrderReport: {
            /**
             * Format: u-int64
             * @description The block in which it last changed.
             */
            block: number;
            change?: components["schemas"]["OrderChange"] | null;
            entry?: components["schemas"]["OrderId"] | null;
            fee: components["schemas"]["Usd"];
            filled: components["schemas"]["Size"];
            id: components["schemas"]["OrderId"];
            /** @description What `filled` cost, or fetched. */
            notional: components["schemas"]["Usd"];
            options?: components["schemas"]["OrderOptions"] | null;
            /** @description As it was last amended, with `size` counting what has filled. */
            order: components["schemas"]["NewOrder"];
            /**
             * @description Whether the history missed some of its life. Then `placed` is when it was first seen, the
             *     totals count only the fills that were, and the terms are the last that were.
             */
            partial: boolean;
            placed: components["schemas"]["Stamp"];
            status: components["schemas"]["OrderStatus"];
            /** @description When it last changed. Orders that end in one block get successive microseconds. */
            updated: components["schemas"]["Stamp"];
        };
        OrderReports: {
            items: components["schemas"]["OrderReport"][];
        };
        /** @description What revoked one order in version 5. The order's request id ended with a hash of it. */
        OrderSecret: string;
        /** @enum {string} */
        OrderStatus: "open" | "filled" | "cancelled" | "unknown";
        OutcomeWanted: {
            command: components["schemas"]["CommandId"];
            /** @description The identities that you can check, from your deployment file. One of them signs, if any still serves. */
            replicas: components["schemas"]["Key"][];
        };
        /** @description Which of a collateral ledger's liens have overtime, and how much. The default gives none. */
        Overtime: {
            /** @description The least expiry that has it. Every lien from before version 6 of the rules expires earlier. */
            from: components["schemas"]["Height"];
            /**
             * Format: u-int64
             * @description How many heights after its expiry such a lien ends.
             */
            heights: number;
        };
        OwnedClaim: {
            account: components["schemas"]["Key"];
            claim: components["schemas"]["Claim"];
        };
        /** @description Part of a list, newest first. */
        Page_Candle: {
            coverage: components["schemas"]["Coverage"][];
            items: {
                close: components["schemas"]["Price"];
                high: components["schemas"]["Price"];
                low: components["schemas"]["Price"];
                /** @description What they cost. */
                notional: components["schemas"]["Usd"];
                open: components["schemas"]["Price"];
                start: components["schemas"]["Stamp"];
                /** Format: u-int64 */
                trades: number;
                /** @description Contracts traded. */
                volume: components["schemas"]["Size"];
            }[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Part of a list, newest first. */
        Page_Entry: {
            coverage: components["schemas"]["Coverage"][];
            items: {
                /** Format: u-int64 */
                block: number;
                event: components["schemas"]["Event"];
                /** Format: u-int64 */
                id: number;
                kind: components["schemas"]["Kind"];
                ledger: components["schemas"]["LedgerId"];
                stamp: components["schemas"]["Stamp"];
                /** @description Whether its block was lost when the ledger was restored from a backup. */
                undone?: boolean;
            }[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Part of a list, newest first. */
        Page_FundingRate: {
            coverage: components["schemas"]["Coverage"][];
            items: {
                /** Format: u-int64 */
                block: number;
                open?: components["schemas"]["Span"] | null;
                per_contract?: components["schemas"]["FinePrice"] | null;
                /** @description For eight hours. Longs pay when it is positive. */
                rate: components["schemas"]["Rate"];
                stamp: components["schemas"]["Stamp"];
                /** @description Whether its block was lost when the venue was restored from a backup. */
                undone: boolean;
            }[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Part of a list, newest first. */
        Page_MarketDay: {
            coverage: components["schemas"]["Coverage"][];
            items: (components["schemas"]["Candle"] & {
                market: components["schemas"]["MarketId"];
            })[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Part of a list, newest first. */
        Page_OrderReport: {
            coverage: components["schemas"]["Coverage"][];
            items: {
                /**
                 * Format: u-int64
                 * @description The block in which it last changed.
                 */
                block: number;
                change?: components["schemas"]["OrderChange"] | null;
                entry?: components["schemas"]["OrderId"] | null;
                fee: components["schemas"]["Usd"];
                filled: components["schemas"]["Size"];
                id: components["schemas"]["OrderId"];
                /** @description What `filled` cost, or fetched. */
                notional: components["schemas"]["Usd"];
                options?: components["schemas"]["OrderOptions"] | null;
                /** @description As it was last amended, with `size` counting what has filled. */
                order: components["schemas"]["NewOrder"];
                /**
                 * @description Whether the history missed some of its life. Then `placed` is when it was first seen, the
                 *     totals count only the fills that were, and the terms are the last that were.
                 */
                partial: boolean;
                placed: components["schemas"]["Stamp"];
                status: components["schemas"]["OrderStatus"];
                /** @description When it last changed. Orders that end in one block get successive microseconds. */
                updated: components["schemas"]["Stamp"];
            }[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Part of a list, newest first. */
        Page_Proven: {
            coverage: components["schemas"]["Coverage"][];
            items: {
                /** Format: u-int64 */
                block: number;
                /** Format: u-int64 */
                id: number;
                ledger: components["schemas"]["LedgerId"];
                message: components["schemas"]["Message"];
                stamp: components["schemas"]["Stamp"];
                /** @description Whether that block was lost when the ledger was restored from a backup. */
                undone?: boolean;
            }[];
            /**
             * Format: u-int64
             * @description The `before` of the following page, if there is one.
             */
            next?: number | null;
        };
        /** @description Tokens that arrived and could not be credited. Operators assign them. */
        ParkedDeposit: {
            /** @description What has not been assigned yet. */
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            cause: components["schemas"]["ParkingCause"];
            /**
             * Format: u-int64
             * @description The deposit's number. Dust, and deposits that found the list full, are together under 0.
             */
            deposit: number;
            reference: string;
            to: string;
        };
        /** @enum {string} */
        ParkingCause: "ungated_asset" | "too_small" | "no_account" | "past_allowance" | "together";
        /**
         * @description Why nothing fills, and nothing is seized, released or paid out.
         * @enum {string}
         */
        Pause: "sweep" | "write_down" | "restored";
        /** @description An encoded message, in hex. */
        Payload: string;
        /** @description `amount` of an asset, booked at `value`. The account paid `value` + `cut`. */
        Payout: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            cut: components["schemas"]["Usd"];
            id: components["schemas"]["PayoutId"];
            to: components["schemas"]["Key"];
            value: components["schemas"]["Usd"];
        };
        /**
         * Format: u-int64
         * @description The venue's number for a payout, never reused.
         */
        PayoutId: number;
        PayoutInFlight: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            id: components["schemas"]["PayoutId"];
        };
        Pending: {
            /** @description Whether the lane has messages beyond these. */
            more: boolean;
            /** @description To be delivered in this order. There is always at least one. */
            proofs: components["schemas"]["Proof"][];
        };
        Position: {
            /** @description What the position cost, negative for a short. */
            cost: components["schemas"]["Usd"];
            /** @description Funding that has accrued to the account and is not yet in its cash. */
            funding: components["schemas"]["Usd"];
            liquidation_price?: components["schemas"]["Price"] | null;
            market: components["schemas"]["MarketId"];
            size: components["schemas"]["Size"];
            unrealised: components["schemas"]["Usd"];
        };
        /** @description One choice. `None` restores the default. */
        Preference: {
            market: components["schemas"]["MarketId"];
            rate?: components["schemas"]["Rate"] | null;
            /** @enum {string} */
            type: "initial_margin";
        } | {
            level?: components["schemas"]["Rate"] | null;
            /** @enum {string} */
            type: "margin_call";
        } | {
            asset?: components["schemas"]["AssetId"] | null;
            /** @enum {string} */
            type: "seize_first";
        };
        /** @description All of an account's choices. They end when it holds and owes nothing. */
        Preferences: {
            /** @description In order of market. */
            initial_margins: components["schemas"]["ChosenMargin"][];
            margin_call?: components["schemas"]["Rate"] | null;
            seize_first?: components["schemas"]["AssetId"] | null;
        };
        /** @description An account before and after an action that was only tried. */
        Preview: {
            after: components["schemas"]["Account"];
            before: components["schemas"]["Account"];
            done?: components["schemas"]["Done"] | null;
            refusal?: components["schemas"]["Refusal"] | null;
        };
        /** @description Dollars for one whole unit of an asset or a contract. */
        Price: string;
        PriceMove: {
            after?: components["schemas"]["Price"] | null;
            before?: components["schemas"]["Price"] | null;
            doubt?: components["schemas"]["Doubt"] | null;
            name: string;
        };
        /** @description Something that has a price. */
        Priced: {
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "market";
        } | {
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "asset";
        };
        Problem: {
            /**
             * Format: u-int64
             * @description The committed block that refused a command. With it, the refusal is final.
             */
            block?: number | null;
            error: components["schemas"]["Cause"];
            retry: components["schemas"]["Retry"];
            stamp?: components["schemas"]["Stamp"] | null;
        };
        /** @description A run, and the final checkpoint whose root it leads to. */
        Proof: {
            certificate: components["schemas"]["Certificate"];
            run: components["schemas"]["Run"];
        };
        /**
         * @description Why a light client would not take a proof.
         * @enum {string}
         */
        ProofFault: "misaddressed" | "wrong_epoch" | "no_quorum" | "misshapen" | "short_run" | "gap" | "wrong_root" | "frozen" | "backlogged" | "old_version";
        /** @description Shows that a ledger's quorum signed for one message. It need not come from anyone trusted. */
        ProofFile: {
            /** @description The message's bytes, their place in a lane, and the signed checkpoint that covers them. */
            excerpt: Record<string, never>;
            /** @description The checkpoints that lead from the ledger's earlier keys to those that signed. */
            handovers: components["schemas"]["Certificate"][];
            /** @description What is proven, in readable form. */
            message: components["schemas"]["Message"];
            /**
             * @description If the link has been repaired: each change of the ledger's operators since the founding, and
             *     then the repair that they signed, which names the keys that the handovers start from.
             */
            repair?: components["schemas"]["Signed"][];
        };
        /** @description What the gateway sends on a stream of proofs. It closes the socket after an error. */
        ProofMessage: {
            proof: components["schemas"]["Proof"];
            /** @enum {string} */
            type: "proof";
        } | {
            error: components["schemas"]["Refusal"];
            /** @enum {string} */
            type: "error";
        };
        /** @description Market maker protection. A group is cancelled and frozen by the fill that reaches a limit. */
        Protection: {
            freeze?: components["schemas"]["Span"] | null;
            /** @description The limit on the value bought plus the value sold, in all markets. */
            gross_max: components["schemas"]["Usd"];
            net_max?: components["schemas"]["Usd"] | null;
            /** @description How long its resting orders' fills are added up, from the first. */
            window: components["schemas"]["Span"];
        };
        /** @description The timing that every ledger of a deployment must share. It is fixed at founding. */
        Protocol: {
            /**
             * Format: u-int64
             * @description With this many messages unacknowledged on a link, its sender refuses locks and releases.
             * @default 2000000
             */
            backlog_max?: number;
            /**
             * @description The least time between two heights, and the most between two checkpoints.
             * @default 100ms
             */
            pace?: components["schemas"]["Span"];
            /**
             * @description How long before its expiry a lien stops counting as credit.
             * @default 30m
             */
            seizure_window?: components["schemas"]["Span"];
            /**
             * @description How old an echo may be while its link is fresh.
             * @default 2s
             */
            stale_after?: components["schemas"]["Span"];
        };
        /** @description A lock, drop or seizure whose proof `ledger` accepted in `block`. Its `id` names the receipt. */
        Proven: {
            /** Format: u-int64 */
            block: number;
            /** Format: u-int64 */
            id: number;
            ledger: components["schemas"]["LedgerId"];
            message: components["schemas"]["Message"];
            stamp: components["schemas"]["Stamp"];
            /** @description Whether that block was lost when the ledger was restored from a backup. */
            undone?: boolean;
        };
        Query: {
            /** @enum {string} */
            type: "ledger";
        } | {
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "handovers";
        } | {
            /** Format: u-int8 */
            lane: number;
            peer: components["schemas"]["LedgerId"];
            /** Format: u-int64 */
            size: number;
            /** @enum {string} */
            type: "sent_frontier";
        } | {
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "holdings";
        } | {
            /** @enum {string} */
            type: "supply";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "account";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "margin";
        } | {
            /** Format: u-int32 */
            depth: number;
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "book";
        } | {
            market: components["schemas"]["MarketId"];
            /** @enum {string} */
            type: "trades";
        } | {
            /** @enum {string} */
            type: "listings";
        } | {
            /** @enum {string} */
            type: "risk";
        } | {
            account: components["schemas"]["Key"];
            action: components["schemas"]["Action"];
            /** @enum {string} */
            type: "preview";
        } | {
            owner: components["schemas"]["Key"];
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "unacknowledged";
        } | {
            after?: components["schemas"]["Totals"] | null;
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "totals";
        } | {
            ledger: components["schemas"]["LedgerId"];
            /** Format: u-int64 */
            skip: number;
            /** @enum {string} */
            type: "statement";
        } | {
            /** Format: u-int64 */
            from: number;
            /** @enum {string} */
            type: "liens";
        } | {
            /** Format: u-int64 */
            from: number;
            /** @enum {string} */
            type: "claims";
        } | {
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "minimum_balance";
        } | {
            /** @enum {string} */
            type: "link_keys";
        } | {
            operation: components["schemas"]["Operation"];
            /** @enum {string} */
            type: "last_change";
        } | {
            account: components["schemas"]["Key"];
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            type: "room";
        } | {
            command: components["schemas"]["CommandId"];
            /** @enum {string} */
            type: "outcome";
        } | {
            /** @enum {string} */
            type: "mandates";
        } | {
            after?: components["schemas"]["SeizureId"] | null;
            /** @enum {string} */
            type: "held_seizures";
        } | {
            /** @enum {string} */
            type: "versions";
        } | {
            after?: components["schemas"]["Key"] | null;
            parent: components["schemas"]["Key"];
            /** @enum {string} */
            type: "sub_accounts";
        } | {
            account: components["schemas"]["Key"];
            /** @enum {string} */
            type: "preferences";
        } | {
            orders: components["schemas"]["CommandId"][];
            /** @enum {string} */
            type: "revoked";
        } | {
            after?: components["schemas"]["Key"] | null;
            /** @enum {string} */
            type: "shortfalls";
        } | {
            /** @enum {string} */
            type: "repair_prices";
        } | {
            ledger: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "overtime";
        } | {
            /** @enum {string} */
            type: "reopening";
        } | {
            /** @enum {string} */
            type: "reporters";
        } | {
            /** @enum {string} */
            type: "unreturned";
        } | {
            /** @enum {string} */
            type: "gate";
        } | {
            owner?: components["schemas"]["Key"] | null;
            /** @enum {string} */
            type: "gate_backlog";
        } | {
            /** @enum {string} */
            type: "short_reserves";
        } | {
            peer: components["schemas"]["LedgerId"];
            /** @enum {string} */
            type: "conflict";
        } | {
            account: components["schemas"]["Key"];
            claims?: components["schemas"]["LienFilter"];
            orders?: components["schemas"]["OrderFilter"];
            /** @enum {string} */
            type: "account_part";
        } | {
            liens?: components["schemas"]["LienFilter"];
            owner: components["schemas"]["Key"];
            /** @enum {string} */
            type: "holdings_part";
        } | {
            account: components["schemas"]["Key"];
            action: components["schemas"]["Action"];
            /** @enum {string} */
            type: "preview_part";
        } | {
            markets?: components["schemas"]["MarketId"][] | null;
            /** @enum {string} */
            type: "tickers";
        };
        /** @description A message, and its position in its lane. */
        Queued: {
            message: components["schemas"]["Message"];
            /** Format: u-int64 */
            position: number;
        };
        /** @description A fraction: 0.02 is two percent. */
        Rate: string;
        /** @description A [`Read`] of whichever view the ledger gave. */
        ReadView: components["schemas"]["View"] & {
            at: components["schemas"]["BlockInfo"];
        };
        ReadWanted: {
            /** @description `linearizable` unless given. */
            consistency?: components["schemas"]["Consistency"];
            nonce: components["schemas"]["Nonce"];
            /** @description A `Query` as JSON text. The replica signs these very bytes. */
            query: string;
        };
        /** @description A value, and the block that it was read at. */
        Read_Account: {
            at: components["schemas"]["BlockInfo"];
            /** @description An account at the venue. One that has never been used is empty. */
            value: {
                agents: components["schemas"]["Agent"][];
                cancel_at?: components["schemas"]["Stamp"] | null;
                claims: components["schemas"]["Claim"][];
                fee_tier?: components["schemas"]["FeeTier"] | null;
                /** @description Those of `orders` whose trigger has fired, and which are still trying to fill. */
                fired: components["schemas"]["OrderId"][];
                /** @description The groups that have orders, a switch or protection. */
                groups?: components["schemas"]["OrderGroup"][];
                /** @description What was seized during a reported fall, and goes back to it unless that fall is confirmed. */
                held?: components["schemas"]["HeldUnits"][];
                margin: components["schemas"]["Margin"];
                /** @description The options of those `orders` that have any, or that are legs of a bracket. */
                order_options?: components["schemas"]["OpenOptions"][];
                orders: components["schemas"]["OpenOrder"][];
                positions: components["schemas"]["Position"][];
                preferences?: components["schemas"]["Preferences"];
                /** @description Seizures whose result has not arrived. */
                seizures: components["schemas"]["Seizure"][];
                volume: components["schemas"]["Volume"];
                /** @description What write-downs have taken from it, and the fund has not yet repaid. */
                written_down: components["schemas"]["Usd"];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Amount: {
            at: components["schemas"]["BlockInfo"];
            /** @description A quantity of a collateral asset. */
            value: string;
        };
        /** @description A value, and the block that it was read at. */
        Read_Book: {
            at: components["schemas"]["BlockInfo"];
            /** @description Best prices first. */
            value: {
                asks: components["schemas"]["Level"][];
                bids: components["schemas"]["Level"][];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_ClaimPage: {
            at: components["schemas"]["BlockInfo"];
            value: {
                items: components["schemas"]["Claim"][];
                next?: components["schemas"]["LienId"] | null;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_GateBacklog: {
            at: components["schemas"]["BlockInfo"];
            /** @description What waits at a gate. */
            value: {
                debts: components["schemas"]["GateDebt"][];
                parked: components["schemas"]["ParkedDeposit"][];
                /** @description The redemptions that have no slot yet, oldest first. */
                queued: components["schemas"]["Redemption"][];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_GateIfAny: {
            at: components["schemas"]["BlockInfo"];
            value: components["schemas"]["GateView"] | null;
        };
        /** @description A value, and the block that it was read at. */
        Read_Holdings: {
            at: components["schemas"]["BlockInfo"];
            value: {
                balances: components["schemas"]["Balance"][];
                keepers: components["schemas"]["Keeper"][];
                liens: components["schemas"]["Lien"][];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_LedgerView: {
            at: components["schemas"]["BlockInfo"];
            /** @description A ledger's replicated configuration and the state of its links. */
            value: {
                /** @description At the venue: the collateral ledgers that joined after the founding, in order. */
                added: components["schemas"]["AddedLedger"][];
                links: components["schemas"]["LinkView"][];
                operators: components["schemas"]["KeySet"];
                /** @description The timing that it was founded with. */
                protocol: components["schemas"]["Protocol"];
                replicas: components["schemas"]["ReplicaInfo"][];
                /** @description Oldest first. */
                restores: components["schemas"]["Restore"][];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_LienPage: {
            at: components["schemas"]["BlockInfo"];
            value: {
                items: components["schemas"]["Lien"][];
                next?: components["schemas"]["LienId"] | null;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Listings: {
            at: components["schemas"]["BlockInfo"];
            value: {
                assets: components["schemas"]["ListedAsset"][];
                fee_tiers: components["schemas"]["FeeTier"][];
                /** @description The share of its value that the fund may put at risk in all markets in one interval. */
                fund_total_cap: components["schemas"]["Rate"];
                markets: components["schemas"]["ListedMarket"][];
                /** @description The next settlement, which seizes what accounts owe, comes no sooner than this. */
                next_settlement: components["schemas"]["Stamp"];
                terms: components["schemas"]["VenueTerms"];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Margin: {
            at: components["schemas"]["BlockInfo"];
            value: {
                /** @description Cash, unrealised result and unpaid funding. When negative, it is what the account owes. */
                balance: components["schemas"]["Usd"];
                cash: components["schemas"]["Usd"];
                credit: components["schemas"]["Usd"];
                /**
                 * @description Credit + balance, less unconfirmed seizures on liens that may have expired. The account is
                 *     in breach when this is below `maintenance`, counting those whose liens are only in overtime.
                 */
                equity: components["schemas"]["Usd"];
                /** @description What is left for new risk. */
                free: components["schemas"]["Usd"];
                /** @description What positions and resting orders need. */
                initial: components["schemas"]["Usd"];
                maintenance: components["schemas"]["Usd"];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_OrderPage: {
            at: components["schemas"]["BlockInfo"];
            value: {
                items: components["schemas"]["OpenOrder"][];
                /** Format: u-int64 */
                next?: number | null;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Overtime: {
            at: components["schemas"]["BlockInfo"];
            /** @description Which of a collateral ledger's liens have overtime, and how much. The default gives none. */
            value: {
                /** @description The least expiry that has it. Every lien from before version 6 of the rules expires earlier. */
                from: components["schemas"]["Height"];
                /**
                 * Format: u-int64
                 * @description How many heights after its expiry such a lien ends.
                 */
                heights: number;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Preview: {
            at: components["schemas"]["BlockInfo"];
            /** @description An account before and after an action that was only tried. */
            value: {
                after: components["schemas"]["Account"];
                before: components["schemas"]["Account"];
                done?: components["schemas"]["Done"] | null;
                refusal?: components["schemas"]["Refusal"] | null;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_Risk: {
            at: components["schemas"]["BlockInfo"];
            /** @description The venue as a risk desk sees it. */
            value: {
                /** Format: u-int64 */
                accounts: number;
                assets: components["schemas"]["AssetRisk"][];
                /**
                 * Format: u-int64
                 * @description Breaches, seizures and late seizures since founding.
                 */
                breaches: number;
                deficit: components["schemas"]["Usd"];
                fund_balance: components["schemas"]["Usd"];
                fund_value: components["schemas"]["Usd"];
                /**
                 * Format: u-int64
                 * @description Accounts waiting for liquidation now.
                 */
                in_breach: number;
                /** Format: u-int64 */
                late_seizures: number;
                /** Format: u-int64 */
                open_orders: number;
                pause?: components["schemas"]["Pause"] | null;
                /** Format: u-int64 */
                positions: number;
                /** Format: u-int64 */
                seizures: number;
                /** @description What write-downs have taken from traders, and the fund has not yet repaid. */
                written_down: components["schemas"]["Usd"];
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_StatementPage: {
            at: components["schemas"]["BlockInfo"];
            /** @description The last statement on a link, if there has been one, and some of its differences. */
            value: {
                differences: components["schemas"]["Difference"][];
                statement?: components["schemas"]["Statement"] | null;
            };
        };
        /** @description A value, and the block that it was read at. */
        Read_SubAccountKeys: {
            at: components["schemas"]["BlockInfo"];
            /** @description In ascending order. */
            value: components["schemas"]["Key"][];
        };
        /** @description A value, and the block that it was read at. */
        Read_Vec_Cap: {
            at: components["schemas"]["BlockInfo"];
            value: {
                cap: components["schemas"]["Usd"];
                kind: components["schemas"]["CapKind"];
                /** @description The market or asset, or none for the fund's cap on all markets. */
                name?: string | null;
                /** @description `used` ÷ `cap`, and 1 for a cap of nothing. */
                share: components["schemas"]["Rate"];
                /** @description In the unit that `kind` gives. */
                used: components["schemas"]["Usd"];
            }[];
        };
        /** @description A value, and the block that it was read at. */
        Read_Vec_Certificate: {
            at: components["schemas"]["BlockInfo"];
            value: {
                attestations: components["schemas"]["Attestation"][];
                checkpoint: components["schemas"]["Checkpoint"];
            }[];
        };
        /** @description A value, and the block that it was read at. */
        Read_Vec_Supply: {
            at: components["schemas"]["BlockInfo"];
            value: {
                asset: components["schemas"]["Asset"];
                free: components["schemas"]["Amount"];
                locked: components["schemas"]["Amount"];
                minted: components["schemas"]["Amount"];
                pool: components["schemas"]["Amount"];
            }[];
        };
        /** @description A value, and the block that it was read at. */
        Read_Vec_Trade: {
            at: components["schemas"]["BlockInfo"];
            value: {
                id?: components["schemas"]["TradeId"] | null;
                kind: components["schemas"]["FillKind"];
                price: components["schemas"]["Price"];
                side: components["schemas"]["Side"];
                size: components["schemas"]["Size"];
                stamp: components["schemas"]["Stamp"];
            }[];
        };
        /** @description A value, and the block that it was read at. */
        Read_Versions: {
            at: components["schemas"]["BlockInfo"];
            /**
             * @description A ledger's version, as one replica knows it. These are plain numbers, so that a program can read
             *     those of a later release.
             */
            value: {
                /**
                 * Format: u-int16
                 * @description The version of the rules that the ledger runs.
                 */
                active: number;
                /**
                 * Format: u-int16
                 * @description The newest version that this replica's program can run.
                 */
                supported: number;
            };
        };
        /** @description The block at which a ledger answered a linearizable read, or why it did not. */
        Reading: {
            at?: components["schemas"]["BlockInfo"] | null;
            error?: string | null;
            ledger: components["schemas"]["LedgerId"];
            name: string;
        };
        /** @description Units that were burned, for the outside to pay to `to`. */
        Redemption: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            /**
             * Format: u-int64
             * @description Never reused, even after a restore.
             */
            id: number;
            owner: components["schemas"]["Key"];
            to: string;
        };
        Refusal: {
            message: string;
        } & ({
            cause: string;
            /** @enum {string} */
            code: "malformed";
        } | {
            cause: string;
            /** @enum {string} */
            code: "invalid";
        } | {
            /** @enum {string} */
            code: "past_limit";
            /** Format: u-int64 */
            limit: number;
            what: string;
        } | {
            /** @enum {string} */
            code: "bad_signature";
        } | {
            /** @enum {string} */
            code: "wrong_deployment";
        } | {
            /** @enum {string} */
            code: "wrong_ledger";
        } | {
            /** @enum {string} */
            code: "not_allowed";
        } | {
            /** @enum {string} */
            code: "quorum_short";
            /** Format: u-int8 */
            signed: number;
        } | {
            /** @enum {string} */
            code: "deadline_passed";
        } | {
            /** @enum {string} */
            code: "outcome_forgotten";
        } | {
            /** @enum {string} */
            code: "deadline_too_far";
            limit: components["schemas"]["Span"];
        } | {
            /** @enum {string} */
            code: "request_reused";
        } | {
            /** @enum {string} */
            code: "not_leader";
            leader?: components["schemas"]["ReplicaId"] | null;
        } | {
            cause: string;
            /** @enum {string} */
            code: "unavailable";
        } | {
            /** @enum {string} */
            code: "overloaded";
        } | {
            /** @enum {string} */
            code: "bad_proof";
            fault: components["schemas"]["ProofFault"];
        } | {
            /** @enum {string} */
            code: "backlogged";
        } | {
            /** @enum {string} */
            code: "unknown_ledger";
            ledger: components["schemas"]["LedgerId"];
        } | {
            asset: components["schemas"]["AssetId"];
            /** @enum {string} */
            code: "unknown_asset";
        } | {
            /** @enum {string} */
            code: "unknown_market";
            market: components["schemas"]["MarketId"];
        } | {
            /** @enum {string} */
            code: "unknown_lien";
            lien: components["schemas"]["LienId"];
        } | {
            /** @enum {string} */
            code: "unknown_order";
        } | {
            /** @enum {string} */
            code: "out_of_range";
            what: string;
        } | {
            available: components["schemas"]["Amount"];
            /** @enum {string} */
            code: "funds_short";
            needed: components["schemas"]["Amount"];
        } | {
            /** @enum {string} */
            code: "life_too_short";
            minimum: components["schemas"]["Span"];
        } | {
            /** @enum {string} */
            code: "life_too_long";
            maximum: components["schemas"]["Span"];
        } | {
            /** @enum {string} */
            code: "expiry_not_later";
        } | {
            available: components["schemas"]["Usd"];
            /** @enum {string} */
            code: "margin_short";
            needed: components["schemas"]["Usd"];
        } | {
            available: components["schemas"]["Usd"];
            /** @enum {string} */
            code: "cash_short";
            needed: components["schemas"]["Usd"];
        } | {
            /** @enum {string} */
            code: "link_stale";
            ledger: components["schemas"]["LedgerId"];
        } | {
            /** @enum {string} */
            code: "prices_stale";
        } | {
            /** @enum {string} */
            code: "off_tick";
            tick: components["schemas"]["Price"];
        } | {
            /** @enum {string} */
            code: "off_lot";
            lot: components["schemas"]["Size"];
        } | {
            /** @enum {string} */
            code: "order_too_small";
            minimum: components["schemas"]["Usd"];
        } | {
            /** @enum {string} */
            code: "outside_band";
            high: components["schemas"]["Price"];
            low: components["schemas"]["Price"];
        } | {
            /** @enum {string} */
            code: "would_cross";
        } | {
            /** @enum {string} */
            code: "nothing_to_reduce";
        } | {
            /** @enum {string} */
            code: "no_liquidity";
        } | {
            /** @enum {string} */
            code: "open_interest_cap";
        } | {
            /** @enum {string} */
            code: "client_id_in_use";
        } | {
            /** @enum {string} */
            code: "in_liquidation";
        } | {
            /** @enum {string} */
            code: "market_busy";
        } | {
            available: components["schemas"]["Amount"];
            /** @enum {string} */
            code: "pool_short";
        } | {
            /** @enum {string} */
            code: "cut_too_large";
            cut: components["schemas"]["Rate"];
        } | {
            /** @enum {string} */
            code: "records_gone";
            /** Format: u-int64 */
            oldest: number;
        } | {
            /** @enum {string} */
            code: "proposal_outdated";
        } | {
            /** @enum {string} */
            code: "basis_missing";
        } | {
            /** @enum {string} */
            code: "release_expired";
        } | {
            /** @enum {string} */
            code: "seizure_too_large";
            limit: components["schemas"]["Usd"];
            owed: components["schemas"]["Usd"];
        } | {
            asset: components["schemas"]["AssetId"];
            available: components["schemas"]["Amount"];
            /** @enum {string} */
            code: "outflow_limit";
        } | {
            /** @enum {string} */
            code: "below_minimum";
            minimum: components["schemas"]["Amount"];
        } | {
            /** @enum {string} */
            code: "link_frozen";
            ledger: components["schemas"]["LedgerId"];
        } | {
            /** @enum {string} */
            code: "awaiting_repair";
        } | {
            /** @enum {string} */
            code: "price_in_doubt";
            doubt: components["schemas"]["Doubt"];
            name: string;
        } | {
            /** @enum {string} */
            code: "paused";
            pause: components["schemas"]["Pause"];
        } | {
            /** @enum {string} */
            code: "market_reduce_only";
        } | {
            /** @enum {string} */
            code: "market_delisted";
        } | {
            /** @enum {string} */
            code: "nothing_owed";
        } | {
            budget: components["schemas"]["Amount"];
            /** @enum {string} */
            code: "keeper_limit";
            lien_life_max: components["schemas"]["Span"];
        } | {
            /** Format: u-int16 */
            active: number;
            /** @enum {string} */
            code: "not_activated";
            /** Format: u-int16 */
            needed: number;
        } | {
            /** @enum {string} */
            code: "group_frozen";
            group: components["schemas"]["GroupId"];
        } | {
            /** @enum {string} */
            code: "cursor_moved";
            /** Format: u-int64 */
            cursor: number;
        } | {
            /** @enum {string} */
            code: "reserve_short";
            short: components["schemas"]["Amount"];
        });
        /** @description What a closed ledger waits for before it can be [reopened](Operation::Reopen). */
        Reopening: {
            /** @description Whether its gate has yet to recover, which must come before the repair. */
            awaits_gate: boolean;
            /** @description Whether its backup was from before version 6, which it must activate first. */
            needs_activation: boolean;
            /** @description Only a block with a later stamp can reopen it. */
            not_before: components["schemas"]["Stamp"];
            /** @description The peers whose links must be repaired or abandoned. */
            unrepaired: components["schemas"]["LedgerId"][];
        };
        /** @description One ledger's half of a link's repair. */
        Repair: {
            /** @description At the venue: the most cash that the peer's statement may move. */
            cash_max: components["schemas"]["Usd"];
            /**
             * Format: u-int32
             * @description The key epoch of both directions from now on, above any that either has used.
             */
            epoch: number;
            own_keys: components["schemas"]["KeySet"];
            peer: components["schemas"]["LedgerId"];
            peer_keys: components["schemas"]["KeySet"];
        };
        ReplicaEvidence: {
            /** @description At least three replicas' `committed` reads of `{"type":"ledger"}`. */
            answers: components["schemas"]["SignedAnswer"][];
            /** @description The operators' commands that have replaced a replica or the operators, oldest first. */
            mandates: components["schemas"]["Signed"][];
        };
        /**
         * Format: u-int8
         * @description A replica's place in its ledger, from 0 to 4.
         */
        ReplicaId: number;
        /** @description Where a replica is. Addresses are `host:port`. */
        ReplicaInfo: {
            /** @description For the binary stream. */
            client_address: string;
            /**
             * Format: u-int64
             * @description Zero for a founder, and higher with each replacement in this place.
             */
            generation?: number;
            /** @description The key that it proves in TLS. */
            identity: components["schemas"]["Key"];
            /** @description For health checks and metrics. */
            metrics_address: string;
            /** @description For its ledger's other replicas. */
            peer_address: string;
        };
        /** @description What one replica says of itself. It answers this even when it may answer nothing else. */
        ReplicaStatus: {
            /** @description The files in that folder that it has set aside. */
            damaged_files?: string[];
            /** @description The newest block that it has executed. */
            executed: components["schemas"]["BlockInfo"];
            /** @description It should sign with a link key that it does not hold. */
            lacks_link_key: boolean;
            leader?: components["schemas"]["ReplicaId"] | null;
            ledger: components["schemas"]["LedgerId"];
            /** @description It found its data folder empty, damaged or old, and has not caught up since. */
            lost_data?: boolean;
            replica: components["schemas"]["ReplicaId"];
            role: components["schemas"]["Role"];
            /** Format: u-int64 */
            term: number;
            /** @description While it is in doubt: the replicas that it has not heard from. It names itself while its disk has stalled. */
            waiting_for: components["schemas"]["ReplicaId"][];
        };
        ReplicaSurvey: {
            address: string;
            error?: string | null;
            replica: components["schemas"]["ReplicaId"];
            status?: components["schemas"]["ReplicaStatus"] | null;
            /**
             * Format: u-int16
             * @description The newest version of the rules that its program can run.
             */
            supported_version?: number | null;
        };
        ReplicasWanted: {
            nonce: components["schemas"]["Nonce"];
        };
        /** @description Chosen by the signer, so that a resent command runs once. */
        RequestId: string;
        /** @description A restore from a backup, or an override. Whatever followed block `kept` before it is lost. */
        Restore: {
            /** Format: u-int64 */
            kept: number;
            /** @description The stamp of the first block after it. */
            stamp: components["schemas"]["Stamp"];
        };
        /** @description Where a feed goes on from. */
        Resume: {
            /** Format: u-int64 */
            block: number;
            /**
             * Format: u-int64
             * @description Of the last snapshot or update that the subscriber saw.
             */
            sequence: number;
            stamp?: components["schemas"]["Stamp"] | null;
        };
        /** @enum {string} */
        Retry: "resend" | "sign_again" | "check" | "no";
        /**
         * @description Why the venue did not keep all of a lock.
         * @enum {string}
         */
        ReturnCause: "supply_cap" | "unlisted_asset" | "too_many_claims" | "too_small";
        /** @description Names an order: by its secret in version 5, and otherwise by its digest. */
        Revocation: {
            deadline: components["schemas"]["Stamp"];
            digest: components["schemas"]["DigestPrefix"];
        };
        RevocationWanted: {
            orders: components["schemas"]["CommandId"][];
            /** @description The identities that you can check, as for an outcome. */
            replicas: components["schemas"]["Key"][];
            /** @description Ignored. Clients of 0.5.0 send one for each order. */
            secrets?: components["schemas"]["OrderSecret"][];
        };
        Revoked: {
            /** @description They may name other callers' orders too. */
            lists: components["schemas"]["SignedRevocations"][];
        };
        /** @description One ledger's half of a repair under version 1. */
        Rewind: {
            /**
             * Format: u-int32
             * @description The key epoch of both directions from now on, above any that either has used.
             */
            epoch: number;
            /**
             * @description For each lane from the peer that holds false messages: the last point that both sides agree
             *     on. A sound lane has `None`, since it may move on while the repair is being signed, and
             *     setting it back would apply messages twice.
             */
            inbound: (components["schemas"]["Frontier"] | null)[];
            /** @description For each lane to the peer whose pruned messages the peer needs again, or else `None`. */
            outbound: (components["schemas"]["LaneRewind"] | null)[];
            own_keys: components["schemas"]["KeySet"];
            peer: components["schemas"]["LedgerId"];
            peer_keys: components["schemas"]["KeySet"];
        };
        /** @description The venue as a risk desk sees it. */
        Risk: {
            /** Format: u-int64 */
            accounts: number;
            assets: components["schemas"]["AssetRisk"][];
            /**
             * Format: u-int64
             * @description Breaches, seizures and late seizures since founding.
             */
            breaches: number;
            deficit: components["schemas"]["Usd"];
            fund_balance: components["schemas"]["Usd"];
            fund_value: components["schemas"]["Usd"];
            /**
             * Format: u-int64
             * @description Accounts waiting for liquidation now.
             */
            in_breach: number;
            /** Format: u-int64 */
            late_seizures: number;
            /** Format: u-int64 */
            open_orders: number;
            pause?: components["schemas"]["Pause"] | null;
            /** Format: u-int64 */
            positions: number;
            /** Format: u-int64 */
            seizures: number;
            /** @description What write-downs have taken from traders, and the fund has not yet repaid. */
            written_down: components["schemas"]["Usd"];
        };
        /** @enum {string} */
        Role: "leader" | "follower" | "candidate" | "in_doubt" | "catching_up" | "diverged";
        /** @description One lane of one link. */
        Route: {
            destination: components["schemas"]["LedgerId"];
            /** Format: u-int8 */
            lane: number;
            source: components["schemas"]["LedgerId"];
        };
        /** @description Consecutive messages of one lane. There may be none. */
        Run: {
            /** @description The roots of the subtrees between the run's end and the checkpoint's size, left to right. */
            boundary: components["schemas"]["Hash"][];
            /** Format: u-int8 */
            lane: number;
            messages: components["schemas"]["Payload"][];
            /**
             * Format: u-int64
             * @description The first message's position in the lane.
             */
            start: number;
        };
        /** @description The venue's totals at one moment. */
        Sample: {
            /**
             * Format: u-int64
             * @description Since founding.
             */
            breaches: number;
            deficit: components["schemas"]["Usd"];
            fund_value: components["schemas"]["Usd"];
            /** Format: u-int64 */
            in_breach: number;
            /** Format: u-int64 */
            stale_prices: number;
            stamp: components["schemas"]["Stamp"];
            /** Format: u-int64 */
            suspect_prices: number;
        };
        Samples: {
            samples: components["schemas"]["Sample"][];
        };
        /** @description Everything begins at once. Traders do nothing, and the prices that are not named stand still. */
        Scenario: {
            /**
             * @description Whether every open order is cancelled first, so that liquidations find empty books.
             * @default false
             */
            cancel_orders?: boolean;
            /**
             * @description For how long no proofs pass to or from a collateral ledger, by its name. Its liens go on ageing.
             * @default {}
             */
            dark?: {
                [key: string]: components["schemas"]["Span"];
            };
            /**
             * @description The most accounts to list. 20 unless given.
             * @default 20
             */
            limit?: number;
            /**
             * @description The move in every market that `prices` does not name, such as `-12%`.
             * @default null
             */
            markets?: string | null;
            /**
             * @description What the venue's operators do first.
             * @default []
             */
            operations?: components["schemas"]["Operation"][];
            /**
             * @description How long prices take to get there, in a straight line. They jump unless this is given.
             * @default 0s
             */
            over?: components["schemas"]["Span"];
            /**
             * @description Moves by the name of a market or an asset, such as `-30%`, or `90000` for a new price.
             * @default {}
             */
            prices?: {
                [key: string]: string;
            };
        };
        /** @description What was seized of one asset. */
        Seized: {
            amount: components["schemas"]["Amount"];
            asset: string;
            /** @description How much of `amount` reached its lien only after that had expired. */
            late: components["schemas"]["Amount"];
            /** @description The debt that it paid. */
            value: components["schemas"]["Usd"];
        };
        /** @description `amount` of a lien, taken for `value` of cash. */
        Seizure: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            id: components["schemas"]["SeizureId"];
            lien: components["schemas"]["LienId"];
            reason: components["schemas"]["SeizureReason"];
            value: components["schemas"]["Usd"];
        };
        /**
         * Format: u-int64
         * @description The venue's number for a seizure, never reused.
         */
        SeizureId: number;
        /** @enum {string} */
        SeizureReason: "breach" | "release" | "lapse" | "settlement" | "pool_short" | "chosen" | "held";
        /** @enum {string} */
        Severity: "error" | "warning";
        /** @description An asset whose gate holds less than is owed, as the venue last heard. */
        ShortReserve: {
            asset: components["schemas"]["AssetId"];
            /** @description The share that it holds. */
            backed: components["schemas"]["Rate"];
            ledger: components["schemas"]["LedgerId"];
        };
        /**
         * @description What a repair left `account` owing beyond its collateral. While there is any, the venue pays and
         *     releases nothing.
         */
        Shortfall: {
            account: components["schemas"]["Key"];
            value: components["schemas"]["Usd"];
        };
        ShortfallPage: {
            shortfalls: components["schemas"]["Shortfall"][];
            /** @description The links that the venue was reopened without, and that have not been repaired since. Each may hide more. */
            unrepaired: components["schemas"]["LedgerId"][];
        };
        /** @enum {string} */
        Side: "buy" | "sell";
        /** @description An Ed25519 signature. */
        Signature: string;
        /** @description A command with its signer's signature and, for an operator command, those of other operators. */
        Signed: {
            command: components["schemas"]["Command"];
            cosignatures?: components["schemas"]["Cosignature"][];
            signature: components["schemas"]["Signature"];
        };
        /** @description A receipt or a read, under a replica's signature. `docs/signing.md` says how to check it. */
        SignedAnswer: {
            /** @description From the receipt or the nonce to the root that was signed. */
            path: components["schemas"]["Hash"][];
            /** @description The replica's identity. */
            replica: components["schemas"]["Key"];
            signature: components["schemas"]["Signature"];
            /** @description JSON, to be parsed once these very bytes have been checked. */
            text: string;
        };
        /** @description One replica's answer to [`Query::Outcome`], under its identity key. */
        SignedOutcome: {
            /**
             * @description The receipt as JSON text, or `null` while the command may still run. It is signed as text,
             *     so that a client needs no binary encoder for every result and refusal.
             */
            receipt: string;
            /** @description The replica's identity. */
            replica: components["schemas"]["Key"];
            signature: components["schemas"]["Signature"];
            /** @description Of the last block that the replica had executed. */
            stamp: components["schemas"]["Stamp"];
        };
        /**
         * @description One replica's word that no command with any of these ids has run at the venue, and that none which
         *     opens risk ever can. From version 6, nor can any that places or amends. It says nothing of others.
         */
        SignedRevocations: {
            /** @description The SHA-256 hash of each encoded id. */
            orders: components["schemas"]["Hash"][];
            /** @description The replica's identity. */
            replica: components["schemas"]["Key"];
            signature: components["schemas"]["Signature"];
        };
        SigningBytes: {
            /** @description In hex. */
            bytes: string;
        };
        /** @description A number of contracts. A position is negative when short; an order is always positive. */
        Size: string;
        /** @description What the outside is to use a slot for. */
        SlotPurpose: {
            /** @enum {string} */
            type: "empty";
        } | {
            redemption: components["schemas"]["Redemption"];
            /** @enum {string} */
            type: "pay";
        } | {
            call: string;
            /** @enum {string} */
            type: "call";
        };
        /** @description A duration such as `250ms`, `2h` or `1h 30m`. */
        Span: string;
        /**
         * @description How near a claim is to its lien's expiry, judged by the upper bound on that ledger's height.
         * @enum {string}
         */
        Stage: "pending" | "backing" | "expiring" | "lapsed";
        /**
         * Format: u-int64
         * @description Microseconds since 1970 on one ledger's clock. Two ledgers' stamps are never compared.
         */
        Stamp: number;
        /** @description What the venue made of a collateral ledger's statement. */
        Statement: {
            /** @description Whether it showed that nothing was lost. */
            agreed: boolean;
            /**
             * @description If not, nothing changed and the link froze again. Either `cash_moved` was past `cash_max`, or
             *     the venue had no price for an asset that differs.
             */
            applied: boolean;
            cash_max: components["schemas"]["Usd"];
            /** @description The sum of the differences' cash, without their signs. */
            cash_moved: components["schemas"]["Usd"];
            /**
             * Format: u-int64
             * @description How many differences there were.
             */
            differences: number;
            /** @description The collateral ledger's height when it was made. */
            height: components["schemas"]["Height"];
            /** @description When its end arrived, by the venue's clock. */
            stamp: components["schemas"]["Stamp"];
        };
        /** @description The last statement on a link, if there has been one, and some of its differences. */
        StatementPage: {
            differences: components["schemas"]["Difference"][];
            statement?: components["schemas"]["Statement"] | null;
        };
        Status: components["schemas"]["Survey"] & {
            /** @description This gateway's history of each ledger, if it keeps one. While any is stuck, `healthy` is false. */
            history?: components["schemas"]["HistoryStatus"][] | null;
        };
        /** @description In ascending order. */
        SubAccountKeys: components["schemas"]["Key"][];
        Subject: {
            lien: components["schemas"]["LienId"];
            /** @enum {string} */
            type: "claim";
        } | {
            /** @enum {string} */
            type: "seized";
        } | {
            /** @enum {string} */
            type: "paid";
        } | {
            /** @enum {string} */
            type: "pool";
        };
        /** @description `minted` = `free` + `locked` + `pool`. It is net of what the gate has burned. */
        Supply: {
            asset: components["schemas"]["Asset"];
            free: components["schemas"]["Amount"];
            locked: components["schemas"]["Amount"];
            minted: components["schemas"]["Amount"];
            pool: components["schemas"]["Amount"];
        };
        /** @description Every replica and link of a deployment. */
        Survey: {
            deployment: components["schemas"]["DeploymentId"];
            /**
             * @description Whether every ledger answered and is open, and every link is fresh, apart from retired ledgers.
             *     Some replicas may still be down.
             */
            healthy: boolean;
            ledgers: components["schemas"]["LedgerSurvey"][];
            links: components["schemas"]["LinkSurvey"][];
        };
        /** @description A market, and the best price on each side of its book. */
        Ticker: {
            ask?: components["schemas"]["Level"] | null;
            bid?: components["schemas"]["Level"] | null;
            listed: components["schemas"]["ListedMarket"];
        };
        /**
         * @description The units of an asset ever seized from `owner`, and ever paid to it. They wrap around at 2⁶⁴
         *     millionths.
         */
        Totals: {
            asset: components["schemas"]["AssetId"];
            owner: components["schemas"]["Key"];
            paid: components["schemas"]["Amount"];
            seized: components["schemas"]["Amount"];
        };
        Trade: {
            id?: components["schemas"]["TradeId"] | null;
            kind: components["schemas"]["FillKind"];
            price: components["schemas"]["Price"];
            side: components["schemas"]["Side"];
            size: components["schemas"]["Size"];
            stamp: components["schemas"]["Stamp"];
        };
        /**
         * Format: u-int64
         * @description The venue's number for a trade, never reused. Both of its fills carry it.
         */
        TradeId: number;
        /** @description How free funds came to an owner or left it, other than through a lien or a payout. */
        TransferKind: {
            /** @enum {string} */
            type: "minted";
        } | {
            from: components["schemas"]["Key"];
            /** @enum {string} */
            type: "received";
        } | {
            to: components["schemas"]["Key"];
            /** @enum {string} */
            type: "sent";
        } | {
            /** @enum {string} */
            type: "pool_funded";
        };
        /** @description A lane's first `size` messages, and their RFC 6962 root. */
        TreeHead: {
            root: components["schemas"]["Hash"];
            /** Format: u-int64 */
            size: number;
        };
        /** @description The mark that releases a held order. */
        Trigger: {
            mark: components["schemas"]["Price"];
            /** @enum {string} */
            type: "stop";
        } | {
            mark: components["schemas"]["Price"];
            /** @enum {string} */
            type: "take_profit";
        };
        /**
         * @description Units that the venue no longer claims, and that stay locked on `ledger` because its link is frozen.
         *     They count until the link is repaired, or until their liens must have ended.
         */
        Unreturned: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            ledger: components["schemas"]["LedgerId"];
        };
        /** @description What a keeper can do. Each is the owner's [`Action`] of the same name. */
        Upkeep: {
            amount: components["schemas"]["Amount"];
            asset: components["schemas"]["AssetId"];
            life: components["schemas"]["Span"];
            /** @enum {string} */
            type: "lock";
        } | {
            amount: components["schemas"]["Amount"];
            lien: components["schemas"]["LienId"];
            life?: components["schemas"]["Span"] | null;
            /** @enum {string} */
            type: "top_up";
        } | {
            lien: components["schemas"]["LienId"];
            life: components["schemas"]["Span"];
            /** @enum {string} */
            type: "extend";
        };
        /** @description Dollars, which may be negative. */
        Usd: string;
        /** @description The venue's rules that are not particular to one market. */
        VenueTerms: {
            /**
             * @description The share of its value that the fund may put at risk in one market in one interval.
             * @default 0.1
             */
            fund_risk_cap?: components["schemas"]["Rate"];
            /** @default 0.01 */
            liquidation_fee?: components["schemas"]["Rate"];
            /** @default 10 */
            order_value_min?: components["schemas"]["Usd"];
            /** @default 10s */
            price_age_max?: components["schemas"]["Span"];
            /**
             * @description A price needs reports from a majority of these keys, and is their median.
             * @default []
             */
            reporters?: components["schemas"]["Key"][];
            /**
             * @description How often funding is paid and debts are settled.
             * @default 1h
             */
            settlement_interval?: components["schemas"]["Span"];
            /**
             * @description The share of notional that a release or payout must leave covered.
             * @default 0.1
             */
            withdrawal_margin?: components["schemas"]["Rate"];
        };
        /**
         * Format: u-int16
         * @description Which rules a block runs under, or which layout a checkpoint has.
         */
        Version: number;
        /**
         * @description A ledger's version, as one replica knows it. These are plain numbers, so that a program can read
         *     those of a later release.
         */
        Versions: {
            /**
             * Format: u-int16
             * @description The version of the rules that the ledger runs.
             */
            active: number;
            /**
             * Format: u-int16
             * @description The newest version that this replica's program can run.
             */
            supported: number;
        };
        /** @description The answer to a [`Query`]. */
        View: {
            /** @enum {string} */
            type: "ledger";
            value: components["schemas"]["LedgerView"];
        } | {
            /** @enum {string} */
            type: "handovers";
            value: components["schemas"]["Certificate"][];
        } | {
            /** @enum {string} */
            type: "frontier";
            value: components["schemas"]["Frontier"];
        } | {
            /** @enum {string} */
            type: "holdings";
            value: components["schemas"]["Holdings"];
        } | {
            /** @enum {string} */
            type: "supply";
            value: components["schemas"]["Supply"][];
        } | {
            /** @enum {string} */
            type: "account";
            value: components["schemas"]["Account"];
        } | {
            /** @enum {string} */
            type: "margin";
            value: components["schemas"]["Margin"];
        } | {
            /** @enum {string} */
            type: "book";
            value: components["schemas"]["Book"];
        } | {
            /** @enum {string} */
            type: "trades";
            value: components["schemas"]["Trade"][];
        } | {
            /** @enum {string} */
            type: "listings";
            value: components["schemas"]["Listings"];
        } | {
            /** @enum {string} */
            type: "risk";
            value: components["schemas"]["Risk"];
        } | {
            /** @enum {string} */
            type: "preview";
            value: components["schemas"]["Preview"];
        } | {
            /** @enum {string} */
            type: "unacknowledged";
            value: components["schemas"]["Queued"][];
        } | {
            /** @enum {string} */
            type: "totals";
            value: components["schemas"]["Totals"][];
        } | {
            /** @enum {string} */
            type: "statement";
            value: components["schemas"]["StatementPage"];
        } | {
            /** @enum {string} */
            type: "liens";
            value: components["schemas"]["LienScan"];
        } | {
            /** @enum {string} */
            type: "claims";
            value: components["schemas"]["ClaimScan"];
        } | {
            /** @enum {string} */
            type: "minimum_balance";
            value: components["schemas"]["Amount"];
        } | {
            /** @enum {string} */
            type: "link_keys";
            value: components["schemas"]["LinkKeys"];
        } | {
            /** @enum {string} */
            type: "last_change";
            /** Format: u-int64 */
            value: number;
        } | {
            /** @enum {string} */
            type: "room";
            value: components["schemas"]["Amount"];
        } | {
            /** @enum {string} */
            type: "outcome";
            value: Record<string, never>;
        } | {
            /** @enum {string} */
            type: "mandates";
            value: components["schemas"]["Signed"][];
        } | {
            /** @enum {string} */
            type: "held_seizures";
            value: components["schemas"]["HeldSeizure"][];
        } | {
            /** @enum {string} */
            type: "versions";
            value: components["schemas"]["Versions"];
        } | {
            /** @enum {string} */
            type: "sub_accounts";
            value: components["schemas"]["Key"][];
        } | {
            /** @enum {string} */
            type: "preferences";
            value: components["schemas"]["Preferences"];
        } | {
            /** @enum {string} */
            type: "revoked";
            value: components["schemas"]["CommandId"][];
        } | {
            /** @enum {string} */
            type: "shortfalls";
            value: components["schemas"]["ShortfallPage"];
        } | {
            /** @enum {string} */
            type: "repair_prices";
            value: components["schemas"]["AssetPrice"][];
        } | {
            /** @enum {string} */
            type: "overtime";
            value: components["schemas"]["Overtime"];
        } | {
            /** @enum {string} */
            type: "reopening";
            value: components["schemas"]["Reopening"] | null;
        } | {
            /** @enum {string} */
            type: "reporters";
            value: components["schemas"]["ListedReporter"][];
        } | {
            /** @enum {string} */
            type: "unreturned";
            value: components["schemas"]["Unreturned"][];
        } | {
            /** @enum {string} */
            type: "gate";
            value: components["schemas"]["GateView"] | null;
        } | {
            /** @enum {string} */
            type: "gate_backlog";
            value: components["schemas"]["GateBacklog"];
        } | {
            /** @enum {string} */
            type: "short_reserves";
            value: components["schemas"]["ShortReserve"][];
        } | {
            /** @enum {string} */
            type: "conflict";
            value: components["schemas"]["Conflict"] | null;
        } | {
            /** @enum {string} */
            type: "tickers";
            value: components["schemas"]["Ticker"][];
        };
        /** @description The value that an account's orders have traded. The larger of the two decides its tier. */
        Volume: {
            last_period: components["schemas"]["Usd"];
            this_period: components["schemas"]["Usd"];
        };
        /** @description One trader's collateral on every ledger. What depends on a silent ledger is left out. */
        Whereabouts: {
            account: components["schemas"]["Key"];
            free: components["schemas"]["Balance"][];
            keepers: components["schemas"]["Keeper"][];
            ledgers: components["schemas"]["Reading"][];
            liens: components["schemas"]["LienWhereabouts"][];
            margin?: components["schemas"]["Margin"] | null;
            /** @description Issued by the venue, and not yet paid by the asset's ledger. */
            payouts: components["schemas"]["PayoutInFlight"][];
            totals: components["schemas"]["AssetTotals"][];
        };
    };
    responses: never;
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
export type AbsentSegments = components['schemas']['AbsentSegments'];
export type Accepted = components['schemas']['Accepted'];
export type Account = components['schemas']['Account'];
export type Action = components['schemas']['Action'];
export type AddedLedger = components['schemas']['AddedLedger'];
export type Affected = components['schemas']['Affected'];
export type Agent = components['schemas']['Agent'];
export type Amount = components['schemas']['Amount'];
export type Anchor = components['schemas']['Anchor'];
export type Asset = components['schemas']['Asset'];
export type AssetFigures = components['schemas']['AssetFigures'];
export type AssetId = components['schemas']['AssetId'];
export type AssetName = components['schemas']['AssetName'];
export type AssetPrice = components['schemas']['AssetPrice'];
export type AssetRisk = components['schemas']['AssetRisk'];
export type AssetTotals = components['schemas']['AssetTotals'];
export type Attestation = components['schemas']['Attestation'];
export type BackingAccount = components['schemas']['BackingAccount'];
export type BackingAsset = components['schemas']['BackingAsset'];
export type BackingCover = components['schemas']['BackingCover'];
export type BackingDays = components['schemas']['BackingDays'];
export type BackingDoubt = components['schemas']['BackingDoubt'];
export type BackingForm = components['schemas']['BackingForm'];
export type BackingLedger = components['schemas']['BackingLedger'];
export type BackingReport = components['schemas']['BackingReport'];
export type BackingVerdict = components['schemas']['BackingVerdict'];
export type Balance = components['schemas']['Balance'];
export type BlockInfo = components['schemas']['BlockInfo'];
export type Blocks = components['schemas']['Blocks'];
export type Book = components['schemas']['Book'];
export type Bound = components['schemas']['Bound'];
export type Bracket = components['schemas']['Bracket'];
export type Calculation = components['schemas']['Calculation'];
export type Candle = components['schemas']['Candle'];
export type Cap = components['schemas']['Cap'];
export type CapKind = components['schemas']['CapKind'];
export type CashReason = components['schemas']['CashReason'];
export type Cause = components['schemas']['Cause'];
export type Certificate = components['schemas']['Certificate'];
export type Charge = components['schemas']['Charge'];
export type Checkpoint = components['schemas']['Checkpoint'];
export type ChosenMargin = components['schemas']['ChosenMargin'];
export type Claim = components['schemas']['Claim'];
export type ClaimChange = components['schemas']['ClaimChange'];
export type ClaimPage = components['schemas']['ClaimPage'];
export type ClaimScan = components['schemas']['ClaimScan'];
export type ClientOrderId = components['schemas']['ClientOrderId'];
export type Clock = components['schemas']['Clock'];
export type Command = components['schemas']['Command'];
export type CommandId = components['schemas']['CommandId'];
export type CommandResult = components['schemas']['CommandResult'];
export type Conflict = components['schemas']['Conflict'];
export type Consistency = components['schemas']['Consistency'];
export type Cosignature = components['schemas']['Cosignature'];
export type Coverage = components['schemas']['Coverage'];
export type Cursor = components['schemas']['Cursor'];
export type Delivered = components['schemas']['Delivered'];
export type Deployment = components['schemas']['Deployment'];
export type DeploymentId = components['schemas']['DeploymentId'];
export type Difference = components['schemas']['Difference'];
export type DigestPrefix = components['schemas']['DigestPrefix'];
export type Done = components['schemas']['Done'];
export type Doubt = components['schemas']['Doubt'];
export type Echo = components['schemas']['Echo'];
export type Endorsement = components['schemas']['Endorsement'];
export type Entry = components['schemas']['Entry'];
export type Event = components['schemas']['Event'];
export type Expiring = components['schemas']['Expiring'];
export type Explanation = components['schemas']['Explanation'];
export type Fault = components['schemas']['Fault'];
export type FeeTier = components['schemas']['FeeTier'];
export type FeedMessage = components['schemas']['FeedMessage'];
export type FeedRequest = components['schemas']['FeedRequest'];
export type FeedTopic = components['schemas']['FeedTopic'];
export type Figures = components['schemas']['Figures'];
export type Fill = components['schemas']['Fill'];
export type FillKind = components['schemas']['FillKind'];
export type Finding = components['schemas']['Finding'];
export type Findings = components['schemas']['Findings'];
export type FinePrice = components['schemas']['FinePrice'];
export type Forecast = components['schemas']['Forecast'];
export type Freeze = components['schemas']['Freeze'];
export type FreezeCause = components['schemas']['FreezeCause'];
export type Frontier = components['schemas']['Frontier'];
export type FundingRate = components['schemas']['FundingRate'];
export type GateAsset = components['schemas']['GateAsset'];
export type GateBacklog = components['schemas']['GateBacklog'];
export type GateBooks = components['schemas']['GateBooks'];
export type GateDebt = components['schemas']['GateDebt'];
export type GateEntry = components['schemas']['GateEntry'];
export type GateEntryKind = components['schemas']['GateEntryKind'];
export type GateIfAny = components['schemas']['GateIfAny'];
export type GateItem = components['schemas']['GateItem'];
export type GatePhase = components['schemas']['GatePhase'];
export type GateProgress = components['schemas']['GateProgress'];
export type GateReport = components['schemas']['GateReport'];
export type GateReserve = components['schemas']['GateReserve'];
export type GateSigner = components['schemas']['GateSigner'];
export type GateSlot = components['schemas']['GateSlot'];
export type GateTerms = components['schemas']['GateTerms'];
export type GateView = components['schemas']['GateView'];
export type GateVote = components['schemas']['GateVote'];
export type Grant = components['schemas']['Grant'];
export type GroupId = components['schemas']['GroupId'];
export type Harm = components['schemas']['Harm'];
export type Hash = components['schemas']['Hash'];
export type Height = components['schemas']['Height'];
export type HeldSeizure = components['schemas']['HeldSeizure'];
export type HeldUnits = components['schemas']['HeldUnits'];
export type HistoryState = components['schemas']['HistoryState'];
export type HistoryStatus = components['schemas']['HistoryStatus'];
export type Holdings = components['schemas']['Holdings'];
export type InFlight = components['schemas']['InFlight'];
export type Instruction = components['schemas']['Instruction'];
export type InstructionResult = components['schemas']['InstructionResult'];
export type Keeper = components['schemas']['Keeper'];
export type KeeperTerms = components['schemas']['KeeperTerms'];
export type Key = components['schemas']['Key'];
export type KeySet = components['schemas']['KeySet'];
export type Kind = components['schemas']['Kind'];
export type LaneRewind = components['schemas']['LaneRewind'];
export type LaneSurvey = components['schemas']['LaneSurvey'];
export type LaneView = components['schemas']['LaneView'];
export type Lanes = components['schemas']['Lanes'];
export type LedgerId = components['schemas']['LedgerId'];
export type LedgerInfo = components['schemas']['LedgerInfo'];
export type LedgerSurvey = components['schemas']['LedgerSurvey'];
export type LedgerView = components['schemas']['LedgerView'];
export type Level = components['schemas']['Level'];
export type Lien = components['schemas']['Lien'];
export type LienChange = components['schemas']['LienChange'];
export type LienFilter = components['schemas']['LienFilter'];
export type LienId = components['schemas']['LienId'];
export type LienPage = components['schemas']['LienPage'];
export type LienScan = components['schemas']['LienScan'];
export type LienWhereabouts = components['schemas']['LienWhereabouts'];
export type LinkKeys = components['schemas']['LinkKeys'];
export type LinkState = components['schemas']['LinkState'];
export type LinkSurvey = components['schemas']['LinkSurvey'];
export type LinkView = components['schemas']['LinkView'];
export type ListedAsset = components['schemas']['ListedAsset'];
export type ListedMarket = components['schemas']['ListedMarket'];
export type ListedReporter = components['schemas']['ListedReporter'];
export type Listings = components['schemas']['Listings'];
export type Margin = components['schemas']['Margin'];
export type Market = components['schemas']['Market'];
export type MarketChange = components['schemas']['MarketChange'];
export type MarketDay = components['schemas']['MarketDay'];
export type MarketFigures = components['schemas']['MarketFigures'];
export type MarketId = components['schemas']['MarketId'];
export type MarketName = components['schemas']['MarketName'];
export type MarketPrice = components['schemas']['MarketPrice'];
export type MarketStatus = components['schemas']['MarketStatus'];
export type Message = components['schemas']['Message'];
export type Names = components['schemas']['Names'];
export type NearBreach = components['schemas']['NearBreach'];
export type Nearest = components['schemas']['Nearest'];
export type NewOrder = components['schemas']['NewOrder'];
export type Nonce = components['schemas']['Nonce'];
export type OpenOptions = components['schemas']['OpenOptions'];
export type OpenOrder = components['schemas']['OpenOrder'];
export type Operation = components['schemas']['Operation'];
export type OrderChange = components['schemas']['OrderChange'];
export type OrderFilter = components['schemas']['OrderFilter'];
export type OrderGroup = components['schemas']['OrderGroup'];
export type OrderId = components['schemas']['OrderId'];
export type OrderKind = components['schemas']['OrderKind'];
export type OrderOptions = components['schemas']['OrderOptions'];
export type OrderPage = components['schemas']['OrderPage'];
export type OrderRef = components['schemas']['OrderRef'];
export type OrderReport = components['schemas']['OrderReport'];
export type OrderReports = components['schemas']['OrderReports'];
export type OrderSecret = components['schemas']['OrderSecret'];
export type OrderStatus = components['schemas']['OrderStatus'];
export type OutcomeWanted = components['schemas']['OutcomeWanted'];
export type Overtime = components['schemas']['Overtime'];
export type OwnedClaim = components['schemas']['OwnedClaim'];
export type PageCandle = components['schemas']['Page_Candle'];
export type PageEntry = components['schemas']['Page_Entry'];
export type PageFundingRate = components['schemas']['Page_FundingRate'];
export type PageMarketDay = components['schemas']['Page_MarketDay'];
export type PageOrderReport = components['schemas']['Page_OrderReport'];
export type PageProven = components['schemas']['Page_Proven'];
export type ParkedDeposit = components['schemas']['ParkedDeposit'];
export type ParkingCause = components['schemas']['ParkingCause'];
export type Pause = components['schemas']['Pause'];
export type Payload = components['schemas']['Payload'];
export type Payout = components['schemas']['Payout'];
export type PayoutId = components['schemas']['PayoutId'];
export type PayoutInFlight = components['schemas']['PayoutInFlight'];
export type Pending = components['schemas']['Pending'];
export type Position = components['schemas']['Position'];
export type Preference = components['schemas']['Preference'];
export type Preferences = components['schemas']['Preferences'];
export type Preview = components['schemas']['Preview'];
export type Price = components['schemas']['Price'];
export type PriceMove = components['schemas']['PriceMove'];
export type Priced = components['schemas']['Priced'];
export type Problem = components['schemas']['Problem'];
export type Proof = components['schemas']['Proof'];
export type ProofFault = components['schemas']['ProofFault'];
export type ProofFile = components['schemas']['ProofFile'];
export type ProofMessage = components['schemas']['ProofMessage'];
export type Protection = components['schemas']['Protection'];
export type Protocol = components['schemas']['Protocol'];
export type Proven = components['schemas']['Proven'];
export type Query = components['schemas']['Query'];
export type Queued = components['schemas']['Queued'];
export type Rate = components['schemas']['Rate'];
export type ReadView = components['schemas']['ReadView'];
export type ReadWanted = components['schemas']['ReadWanted'];
export type ReadAccount = components['schemas']['Read_Account'];
export type ReadAmount = components['schemas']['Read_Amount'];
export type ReadBook = components['schemas']['Read_Book'];
export type ReadClaimPage = components['schemas']['Read_ClaimPage'];
export type ReadGateBacklog = components['schemas']['Read_GateBacklog'];
export type ReadGateIfAny = components['schemas']['Read_GateIfAny'];
export type ReadHoldings = components['schemas']['Read_Holdings'];
export type ReadLedgerView = components['schemas']['Read_LedgerView'];
export type ReadLienPage = components['schemas']['Read_LienPage'];
export type ReadListings = components['schemas']['Read_Listings'];
export type ReadMargin = components['schemas']['Read_Margin'];
export type ReadOrderPage = components['schemas']['Read_OrderPage'];
export type ReadOvertime = components['schemas']['Read_Overtime'];
export type ReadPreview = components['schemas']['Read_Preview'];
export type ReadRisk = components['schemas']['Read_Risk'];
export type ReadStatementPage = components['schemas']['Read_StatementPage'];
export type ReadSubAccountKeys = components['schemas']['Read_SubAccountKeys'];
export type ReadVecCap = components['schemas']['Read_Vec_Cap'];
export type ReadVecCertificate = components['schemas']['Read_Vec_Certificate'];
export type ReadVecSupply = components['schemas']['Read_Vec_Supply'];
export type ReadVecTrade = components['schemas']['Read_Vec_Trade'];
export type ReadVersions = components['schemas']['Read_Versions'];
export type Reading = components['schemas']['Reading'];
export type Redemption = components['schemas']['Redemption'];
export type Refusal = components['schemas']['Refusal'];
export type Reopening = components['schemas']['Reopening'];
export type Repair = components['schemas']['Repair'];
export type ReplicaEvidence = components['schemas']['ReplicaEvidence'];
export type ReplicaId = components['schemas']['ReplicaId'];
export type ReplicaInfo = components['schemas']['ReplicaInfo'];
export type ReplicaStatus = components['schemas']['ReplicaStatus'];
export type ReplicaSurvey = components['schemas']['ReplicaSurvey'];
export type ReplicasWanted = components['schemas']['ReplicasWanted'];
export type RequestId = components['schemas']['RequestId'];
export type Restore = components['schemas']['Restore'];
export type Resume = components['schemas']['Resume'];
export type Retry = components['schemas']['Retry'];
export type ReturnCause = components['schemas']['ReturnCause'];
export type Revocation = components['schemas']['Revocation'];
export type RevocationWanted = components['schemas']['RevocationWanted'];
export type Revoked = components['schemas']['Revoked'];
export type Rewind = components['schemas']['Rewind'];
export type Risk = components['schemas']['Risk'];
export type Role = components['schemas']['Role'];
export type Route = components['schemas']['Route'];
export type Run = components['schemas']['Run'];
export type Sample = components['schemas']['Sample'];
export type Samples = components['schemas']['Samples'];
export type Scenario = components['schemas']['Scenario'];
export type Seized = components['schemas']['Seized'];
export type Seizure = components['schemas']['Seizure'];
export type SeizureId = components['schemas']['SeizureId'];
export type SeizureReason = components['schemas']['SeizureReason'];
export type Severity = components['schemas']['Severity'];
export type ShortReserve = components['schemas']['ShortReserve'];
export type Shortfall = components['schemas']['Shortfall'];
export type ShortfallPage = components['schemas']['ShortfallPage'];
export type Side = components['schemas']['Side'];
export type Signature = components['schemas']['Signature'];
export type Signed = components['schemas']['Signed'];
export type SignedAnswer = components['schemas']['SignedAnswer'];
export type SignedOutcome = components['schemas']['SignedOutcome'];
export type SignedRevocations = components['schemas']['SignedRevocations'];
export type SigningBytes = components['schemas']['SigningBytes'];
export type Size = components['schemas']['Size'];
export type SlotPurpose = components['schemas']['SlotPurpose'];
export type Span = components['schemas']['Span'];
export type Stage = components['schemas']['Stage'];
export type Stamp = components['schemas']['Stamp'];
export type Statement = components['schemas']['Statement'];
export type StatementPage = components['schemas']['StatementPage'];
export type Status = components['schemas']['Status'];
export type SubAccountKeys = components['schemas']['SubAccountKeys'];
export type Subject = components['schemas']['Subject'];
export type Supply = components['schemas']['Supply'];
export type Survey = components['schemas']['Survey'];
export type Ticker = components['schemas']['Ticker'];
export type Totals = components['schemas']['Totals'];
export type Trade = components['schemas']['Trade'];
export type TradeId = components['schemas']['TradeId'];
export type TransferKind = components['schemas']['TransferKind'];
export type TreeHead = components['schemas']['TreeHead'];
export type Trigger = components['schemas']['Trigger'];
export type Unreturned = components['schemas']['Unreturned'];
export type Upkeep = components['schemas']['Upkeep'];
export type Usd = components['schemas']['Usd'];
export type VenueTerms = components['schemas']['VenueTerms'];
export type Version = components['schemas']['Version'];
export type Versions = components['schemas']['Versions'];
export type View = components['schemas']['View'];
export type Volume = components['schemas']['Volume'];
export type Whereabouts = components['schemas']['Whereabouts'];
export type $defs = Record<string, never>;
export interface operations {
    health: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Whether this process is serving */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/plain": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    metrics: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Metrics for Prometheus */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/openmetrics-text": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    ready: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Whether the venue answers a linearizable read */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/plain": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    account: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account at the venue */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Account"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    claims: {
        parameters: {
            query?: {
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: components["schemas"]["LienId"];
                /** @description 100 unless given. */
                limit?: number;
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account's claims, by lien, highest id first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_ClaimPage"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    collateral: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Where a trader's collateral is */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Whereabouts"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    collateral_statement: {
        parameters: {
            query?: {
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
            };
            header?: {
                /** @description End a whole statement with the line `#end` */
                "tidewater-end-mark"?: boolean | null;
            };
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An owner's statement of the collateral ledgers, which adds up to what is free and locked */
            200: {
                headers: {
                    /** @description The segments of the range that the history no longer has, if any */
                    "tidewater-history-absent"?: string;
                    /** @description The time up to which those ledgers' lines are complete, if the statement goes past it */
                    "tidewater-history-complete-until"?: string;
                    /** @description Runs of blocks not stored */
                    "tidewater-history-gaps"?: number;
                    /** @description A ledger was silent, so its part ends at the last block stored, or is not in the gateway's deployment file */
                    "tidewater-history-only"?: boolean;
                    /** @description The silent ledgers, if all are retired and every other ledger's part is current */
                    "tidewater-history-retired"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "text/csv": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It would end within a gap */
            422: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    explanation: {
        parameters: {
            query?: {
                /** @description A seizure's id. */
                seizure?: number;
                /** @description The venue's block in which a breach was found. */
                breach?: number;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The arithmetic behind a seizure or a breach, or behind the account's latest */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Explanation"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    fills: {
        parameters: {
            query?: {
                /** @description Only those in the market with this name or id. */
                market?: string;
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
                /** @description End the period with the millisecond of this many of its oldest entries, to read a list forwards. */
                oldest?: number;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account's fills, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Entry"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    account_history: {
        parameters: {
            query?: {
                /** @description Only entries of this kind. */
                kind?: "fill" | "funding" | "seizure" | "payout" | "lien" | "breach" | "cash";
                /** @description Only those in the market with this name or id. */
                market?: string;
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
                /** @description End the period with the millisecond of this many of its oldest entries, to read a list forwards. */
                oldest?: number;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A trader's fills, funding, seizures, payouts and liens, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Entry"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    margin: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Only an account's margin */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Margin"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    orders: {
        parameters: {
            query?: {
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account's open orders, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_OrderPage"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    finished_orders: {
        parameters: {
            query?: {
                /** @description Only those in the market with this name or id. */
                market?: string;
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
                /** @description Leave out the orders that ended with no fill. */
                traded?: boolean;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account's filled and cancelled orders, by when they ended, last first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_OrderReport"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    open_orders: {
        parameters: {
            query?: {
                /** @description Only those in the market with this name or id. */
                market?: string;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An account's open orders with what each has filled, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_OrderReport"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    order_reports: {
        parameters: {
            query: {
                /** @description Up to 1,000 ids or client ids, with commas between them. */
                orders: string;
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Several orders, open or finished */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["OrderReports"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    order: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                account: components["schemas"]["Key"];
                /** @description Its id, or its client id of 32 hex digits */
                order: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description One order, open or finished */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["OrderReport"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    preview: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Action"];
            };
        };
        responses: {
            /** @description What an action would do to an account's margin and liquidation prices */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Preview"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    statement: {
        parameters: {
            query?: {
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
            };
            header?: {
                /** @description End a whole statement with the line `#end` */
                "tidewater-end-mark"?: boolean | null;
            };
            path: {
                account: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A trader's statement, whose `change` column adds up to the balance */
            200: {
                headers: {
                    /** @description The segments of the range that the history no longer has, if any */
                    "tidewater-history-absent"?: string;
                    /** @description Runs of blocks not stored */
                    "tidewater-history-gaps"?: number;
                    /** @description The venue was silent, so it ends with the cash */
                    "tidewater-history-only"?: boolean;
                    [name: string]: unknown;
                };
                content: {
                    "text/csv": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It would end within a gap */
            422: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    backing_report: {
        parameters: {
            query?: {
                /** @description `short` unless given, or `account` if there is an account. */
                form?: "short" | "account" | "full";
                account?: components["schemas"]["Key"];
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Whether the venue's credit is backed, by a statement that this gateway has verified */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BackingReport"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    backing_days: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The days for which this gateway's history has a full statement */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BackingDays"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    backing_of_day: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /** @description Such as `2027-01-31` */
                day: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The first full statement after a day's end, in UTC */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/octet-stream": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    backing_statement: {
        parameters: {
            query?: {
                /** @description `short` unless given, or `account` if there is an account. */
                form?: "short" | "account" | "full";
                account?: components["schemas"]["Key"];
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A statement of backing, which `tidewater backing verify` checks offline */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/octet-stream": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    submit: {
        parameters: {
            query?: never;
            header?: {
                /** @description With `true`, a receipt comes with status 200 as a `SignedAnswer`, even that of a refusal */
                "tidewater-signed"?: boolean | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Signed"];
            };
        };
        responses: {
            /** @description Run a signed command */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Accepted"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The ledger refused it, for good */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Its deadline is too old to say whether it ran */
            410: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It cannot run yet: its deadline is too far off, or its version is not active */
            425: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    signing_bytes: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Command"];
            };
        };
        responses: {
            /** @description The bytes to sign for a command */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["SigningBytes"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    deployment: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The deployment as it was founded */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Deployment"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    feeds: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The socket is open */
            101: {
                headers: {
                    [name: string]: unknown;
                };
                content?: never;
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    findings: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What is wrong with the deployment, and how to fix each thing */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Findings"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    lanes: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Every lane, and what waits on it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Lanes"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    pending: {
        parameters: {
            query?: {
                epoch?: number;
                applied?: number;
            };
            header?: never;
            path: {
                source: components["schemas"]["LedgerId"];
                destination: components["schemas"]["LedgerId"];
                lane: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The proofs that a lane's destination lacks */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Pending"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    stream: {
        parameters: {
            query?: {
                epoch?: number;
                applied?: number;
            };
            header?: never;
            path: {
                source: components["schemas"]["LedgerId"];
                destination: components["schemas"]["LedgerId"];
                lane: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The socket is open */
            101: {
                headers: {
                    [name: string]: unknown;
                };
                content?: never;
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    ledger: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A ledger's replicas, operators and links */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_LedgerView"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    clock: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A ledger's clock, for choosing a deadline */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Clock"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    gate: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A collateral ledger's gate: its terms, its cursor, its totals and the slots that wait to be paid */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_GateIfAny"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    gate_backlog: {
        parameters: {
            query?: {
                /** @description Give only what names this account. */
                owner?: components["schemas"]["Key"];
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What waits at a gate: redemptions with no slot yet, parked deposits and debts */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_GateBacklog"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    holdings: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
                owner: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An owner's balances and live liens on a collateral ledger */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Holdings"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    liens: {
        parameters: {
            query?: {
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: components["schemas"]["LienId"];
                /** @description 100 unless given. */
                limit?: number;
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
                owner: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An owner's live liens on a collateral ledger, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_LienPage"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    handovers: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
                peer: components["schemas"]["LedgerId"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The signed checkpoints that handed a ledger's keys over, oldest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Vec_Certificate"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    minimum_balance: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
                asset: components["schemas"]["AssetId"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description An asset's minimum balance on its own ledger */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Amount"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    outcome: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["OutcomeWanted"];
            };
        };
        responses: {
            /** @description What became of a command, signed by a replica */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["SignedOutcome"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    overtime: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Which of a collateral ledger's liens end later than they expire, and by how many heights */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Overtime"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    query: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Query"];
            };
        };
        responses: {
            /** @description Any query, with no signature */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["ReadView"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    read: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["ReadWanted"];
            };
        };
        responses: {
            /** @description Any query, with its answer signed by a replica */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["SignedAnswer"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    last_repair: {
        parameters: {
            query?: {
                /** @description How many differences to leave out. An answer holds at most 10,000. */
                skip?: number;
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What the last repair of the venue's link with a collateral ledger found */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_StatementPage"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    replicas: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["ReplicasWanted"];
            };
        };
        responses: {
            /** @description Which replicas are in service, signed by at least three of them */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["ReplicaEvidence"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    state_proof: {
        parameters: {
            query?: {
                /** @description Whose records to prove. Without it, there is only the certified state. */
                owner?: components["schemas"]["Key"];
                /** @description Wait for a state with this stamp or a later one. */
                from?: components["schemas"]["Stamp"];
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A ledger's certified state, with a proof of one owner's records or of their absence */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/octet-stream": string;
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    sub_accounts: {
        parameters: {
            query?: {
                /** @description The last key of the page before. A page holds at most 1,000. */
                after?: components["schemas"]["Key"];
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
                parent: components["schemas"]["Key"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A key's sub-accounts that hold or owe anything on a ledger */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_SubAccountKeys"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    supply: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Where each asset of a collateral ledger is */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Vec_Supply"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    versions: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                ledger: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The version of the rules that a ledger runs */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Versions"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    receipts: {
        parameters: {
            query?: {
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                lien: components["schemas"]["LienId"];
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A lien's proven locks, drops and seizures, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Proven"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    liquidations: {
        parameters: {
            query?: {
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Every account's breaches and forced fills, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Entry"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listings: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Markets and assets, with their prices */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Listings"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    days: {
        parameters: {
            query?: {
                /** @description Only these ids, with commas between them. */
                markets?: string;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description One candle for each market's trades in the last day */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_MarketDay"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book: {
        parameters: {
            query?: {
                /** @description How many prices to give on each side. 50 unless given. */
                depth?: number;
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                market: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A market's best prices */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Book"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    candles: {
        parameters: {
            query?: {
                /** @description Minutes that divide an hour, or hours that divide a day. `1m` unless given. */
                interval?: components["schemas"]["Span"];
                /** @description Whether to give candles of the mark, and not of trades. */
                mark?: boolean;
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                market: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Candles of the trades on the book, or of the mark, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Candle"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    funding: {
        parameters: {
            query?: {
                /** @description From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`. */
                from?: string;
                /** @description Before this time. */
                to?: string;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                market: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The funding that a market has charged, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_FundingRate"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    trades: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path: {
                /** @description Its id or its name */
                market: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A market's latest trades, newest last */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Vec_Trade"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    deliver: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Proof"];
            };
        };
        responses: {
            /** @description Deliver a proof to its destination */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Delivered"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    receipts_of: {
        parameters: {
            query: {
                /** @description Up to 250 liens, with commas between them. */
                liens: string;
                /** @description The `next` of the page before. Leave it out for the newest. */
                before?: number;
                /** @description 100 unless given. */
                limit?: number;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The receipts of several liens, newest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Page_Proven"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    receipt: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                id: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description One receipt as a proof file, which `tidewater proof verify` checks offline */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["ProofFile"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    revoke: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["RevocationWanted"];
            };
        };
        responses: {
            /** @description Which shed orders can never run, signed by a replica */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Revoked"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    risk: {
        parameters: {
            query?: {
                /** @description `linearizable` unless given. */
                consistency?: "linearizable" | "committed";
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The insurance fund, the pool, and credit against claims */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Risk"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    nearest: {
        parameters: {
            query?: {
                /** @description How many accounts to list. 20 unless given. */
                limit?: number;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The accounts nearest to a breach */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Nearest"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    caps: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Exposure against each cap, fullest first */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Read_Vec_Cap"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    samples: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The fund, the deficit, breaches and prices in doubt, every 5 s for the last hour */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Samples"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    what_if: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Scenario"];
            };
        };
        responses: {
            /** @description Who would be liquidated, what would be seized, and what the fund would lose */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Forecast"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body came too slowly */
            408: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The body is too large */
            413: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    status: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Every replica, each link's lag and backlog, and this gateway's history */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Status"];
                };
            };
            /** @description The request is wrong */
            400: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The Host or Origin is not this gateway's */
            403: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description There is no such thing */
            404: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Overloaded: wait, and resend */
            429: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The history is damaged */
            500: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description No answer in time: wait, and resend */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
}
