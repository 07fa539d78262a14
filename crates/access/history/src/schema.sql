-- Format 3, to which schema_4.sql adds. Subjects and bodies are in the canonical binary encoding.
-- A sealed value is followed by a CRC-32 of its row's key and itself. Where the key is a blob, it also
-- names the next key. An upgrade runs this too, and keeps the tables that exist. marks.rs adds one more.
CREATE TABLE about (
    deployment BLOB NOT NULL,
    sealed_saved BLOB NOT NULL,
    sealed_extent BLOB NOT NULL
);

-- The last block stored of each ledger, with its gaps and what its restores undid.
CREATE TABLE IF NOT EXISTS ledgers (ledger INTEGER PRIMARY KEY, sealed_progress BLOB NOT NULL);

-- Each subject's entries form a list, newest first, that ends at id 0.
CREATE TABLE IF NOT EXISTS entries (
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
CREATE TABLE IF NOT EXISTS runs (id INTEGER PRIMARY KEY, sealed_run BLOB NOT NULL);

-- Where each list started when `about` was last saved.
CREATE TABLE heads (subject BLOB PRIMARY KEY, sealed_head BLOB NOT NULL) WITHOUT ROWID;

-- Each accepted proof that holds a lock, drop or seizure, with where the receiver stood.
CREATE TABLE IF NOT EXISTS proofs (id INTEGER PRIMARY KEY, sealed_proof BLOB NOT NULL);

-- Changes to the orders that are kept in memory, compressed with LZ4. Rows have consecutive numbers.
CREATE TABLE IF NOT EXISTS order_log (id INTEGER PRIMARY KEY, sealed_orders BLOB NOT NULL);

-- The entry of each order that traded, by a digest of its account and either of its ids. A row
-- holds those of one generation whose digests leave the same remainder.
CREATE TABLE order_names (bucket BLOB PRIMARY KEY, sealed_names BLOB NOT NULL);

-- Each market's trades in each minute and each hour.
CREATE TABLE candles (place BLOB PRIMARY KEY, sealed_candle BLOB NOT NULL) WITHOUT ROWID;

-- The fees that the fund has received since its last entry, by the venue's blocks.
CREATE TABLE fees (block BLOB PRIMARY KEY, sealed_fees BLOB NOT NULL) WITHOUT ROWID;

-- The accounts' entries that an earlier format left out of the list of liquidations.
CREATE TABLE omitted_liquidations (entry BLOB PRIMARY KEY, sealed_listed BLOB NOT NULL) WITHOUT ROWID;
