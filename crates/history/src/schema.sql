-- Format 1. Subjects, heads and bodies are in the canonical binary encoding.
CREATE TABLE about (deployment BLOB NOT NULL, heads_through INTEGER NOT NULL);

-- The last block stored of each ledger, and the blocks before it that could not be had.
CREATE TABLE cursors (ledger INTEGER PRIMARY KEY, through INTEGER NOT NULL);
CREATE TABLE gaps (ledger INTEGER NOT NULL, after INTEGER NOT NULL, through INTEGER NOT NULL);

-- Each subject's entries form a list, newest first, that ends at id 0.
CREATE TABLE entries (
    id INTEGER PRIMARY KEY,
    subject BLOB NOT NULL,
    kind INTEGER NOT NULL,
    previous INTEGER NOT NULL,
    previous_of_kind INTEGER NOT NULL,
    ledger INTEGER NOT NULL,
    block INTEGER NOT NULL,
    stamp INTEGER NOT NULL,
    body BLOB NOT NULL
);

-- Where each list started as of entry `heads_through`.
CREATE TABLE heads (subject BLOB PRIMARY KEY, head BLOB NOT NULL) WITHOUT ROWID;

-- Each accepted proof that holds a lock, drop or seizure, with where the receiver stood.
CREATE TABLE proofs (id INTEGER PRIMARY KEY, body BLOB NOT NULL);

PRAGMA user_version = 1;
