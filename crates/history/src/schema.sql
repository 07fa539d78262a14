-- Format 1. Bodies are in the canonical binary encoding.
CREATE TABLE deployment (id BLOB NOT NULL);

-- The last block stored of each ledger, and the blocks before it that could not be had.
CREATE TABLE cursors (ledger INTEGER PRIMARY KEY, through INTEGER NOT NULL);
CREATE TABLE gaps (ledger INTEGER NOT NULL, after INTEGER NOT NULL, through INTEGER NOT NULL);

CREATE TABLE entries (
    id INTEGER PRIMARY KEY,
    subject BLOB NOT NULL,
    kind INTEGER NOT NULL,
    ledger INTEGER NOT NULL,
    block INTEGER NOT NULL,
    stamp INTEGER NOT NULL,
    body BLOB NOT NULL
);
CREATE INDEX entries_by_subject ON entries (subject);

-- Each accepted proof that holds a lock, drop or seizure, with where the receiver stood.
CREATE TABLE proofs (id INTEGER PRIMARY KEY, body BLOB NOT NULL);

PRAGMA user_version = 1;
