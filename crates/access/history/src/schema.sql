-- Format 2. Subjects and bodies are in the canonical binary encoding. A sealed value is followed by
-- a CRC-32 of its row's key and itself.
CREATE TABLE about (deployment BLOB NOT NULL, sealed_saved BLOB NOT NULL);

-- The last block stored of each ledger, with its gaps and what its restores undid.
CREATE TABLE ledgers (ledger INTEGER PRIMARY KEY, sealed_progress BLOB NOT NULL);

-- Each subject's entries form a list, newest first, that ends at id 0.
CREATE TABLE entries (
    id INTEGER PRIMARY KEY,
    subject BLOB NOT NULL,
    kind INTEGER NOT NULL,
    previous INTEGER NOT NULL,
    previous_of_kind INTEGER NOT NULL,
    milestone INTEGER NOT NULL,
    ledger INTEGER NOT NULL,
    block INTEGER NOT NULL,
    stamp INTEGER NOT NULL,
    market INTEGER,
    body BLOB NOT NULL,
    checksum INTEGER NOT NULL
);

-- The times and markets of the entries of a list from milestone `id` back to the one before.
CREATE TABLE runs (id INTEGER PRIMARY KEY, sealed_run BLOB NOT NULL);

-- Where each list started when `about` was last saved.
CREATE TABLE heads (subject BLOB PRIMARY KEY, sealed_head BLOB NOT NULL) WITHOUT ROWID;

-- Each accepted proof that holds a lock, drop or seizure, with where the receiver stood.
CREATE TABLE proofs (id INTEGER PRIMARY KEY, sealed_proof BLOB NOT NULL);

-- Changes to the orders that are kept in memory, compressed with LZ4. Rows have consecutive numbers.
CREATE TABLE order_log (id INTEGER PRIMARY KEY, sealed_orders BLOB NOT NULL);

-- The entry of each order that traded, by a digest of its account and either of its ids. A row
-- holds those of one generation whose digests leave the same remainder.
CREATE TABLE order_names (
    generation INTEGER,
    bucket INTEGER,
    sealed_names BLOB NOT NULL,
    PRIMARY KEY (generation, bucket)
);

-- Each market's trades in each minute and each hour. Times are in microseconds.
CREATE TABLE candles (
    length INTEGER,
    start INTEGER,
    market INTEGER,
    sealed_candle BLOB NOT NULL,
    PRIMARY KEY (length, start, market)
) WITHOUT ROWID;

PRAGMA user_version = 2;
