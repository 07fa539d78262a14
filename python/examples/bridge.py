"""A custodian's bridge between its own books, here in SQLite, and a collateral ledger's gate.

    python bridge.py GATEWAY_URL SIGNER_KEY_FILE LEDGER_ID BOOKS_FILE

It may be killed at any moment, or run twice. All that it relies on is one transaction, which moves
money and writes that to the log. It needs no other state, and nothing special after a restore.
These books hold one asset.
"""

import json
import sqlite3
import sys
import time
from decimal import Decimal

from tidewater import Client, SecretKey, TidewaterError, gate

RESERVE = "reserve"
"""The account that backs the asset."""
SCHEMA = """
    CREATE TABLE IF NOT EXISTS accounts (name TEXT PRIMARY KEY, millionths INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS log (position INTEGER PRIMARY KEY, slot INTEGER UNIQUE, item TEXT);
    INSERT OR IGNORE INTO accounts VALUES ('reserve', 0);
"""


def open_books(path: str) -> sqlite3.Connection:
    books = sqlite3.connect(path, isolation_level=None, timeout=30)
    books.executescript(SCHEMA)
    return books


def move(books: sqlite3.Connection, source: str, target: str, amount: Decimal) -> bool:
    """Moves nothing unless both accounts exist and differ, and `source` has enough."""
    units = int(amount.scaleb(6))
    held = dict(books.execute("SELECT * FROM accounts WHERE name IN (?, ?)", (source, target)))
    if len(held) < 2 or held[source] < units:
        return False
    change = "UPDATE accounts SET millionths = millionths + ? WHERE name = ?"
    books.executemany(change, [(-units, source), (units, target)])
    return True


def deposit(books: sqlite3.Connection, asset: int, account: str, to: str, amount: Decimal) -> None:
    """The custodian's own systems call this when `account` sends money to the key `to`."""
    with books:
        books.execute("BEGIN IMMEDIATE")
        if amount <= 0 or not move(books, account, RESERVE, amount):
            raise ValueError(f"{account} cannot send {amount}")
        item = gate.deposit(asset, to, amount, reference=f"from {account}")
        books.execute("INSERT INTO log (item) VALUES (?)", (json.dumps(item),))


def use_slot(books: sqlite3.Connection, slot: gate.Slot) -> None:
    """Pays a slot, unless it has been used for anything. A payment that fails uses it too."""
    with books:
        books.execute("BEGIN IMMEDIATE")
        if books.execute("SELECT 1 FROM log WHERE slot = ?", (slot.slot,)).fetchone():
            return
        paid = slot.purpose.redemption
        succeeded = paid is None or move(books, RESERVE, paid.to, paid.amount)
        item = gate.used(slot, succeeded, reference=f"payment {slot.slot}")
        books.execute("INSERT INTO log (slot, item) VALUES (?, ?)", (slot.slot, json.dumps(item)))


def step(client: Client, ledger: int, books: sqlite3.Connection) -> bool:
    """Pays what is due, reports the log from the gate's cursor, and says whether it had news."""
    state = client.gate(ledger)
    if state is None or state.progress.phase.type == "unconfirmed":
        return False
    for slot in state.slots:
        use_slot(books, slot)
    rest = "SELECT position, item FROM log WHERE position > ? ORDER BY position LIMIT ?"
    rows = books.execute(rest, (state.progress.cursor, gate.ITEMS_MAX)).fetchall()
    if rows or state.progress.phase.type == "reading":
        upto, items = (
            rows[-1][0] if rows else state.progress.cursor,
            [json.loads(it[1]) for it in rows],
        )
        client.attest(ledger, gate.report(state, upto, items, at_end=len(rows) < gate.ITEMS_MAX))
    return bool(rows)


def main(gateway: str, key_file: str, ledger: str, books_file: str) -> None:
    books = open_books(books_file)
    with Client(gateway, SecretKey.read(key_file)) as client:
        while True:
            try:
                if step(client, int(ledger), books):
                    continue
            except TidewaterError as error:
                # Whatever became of the report, the cursor says where to go on.
                print(error, file=sys.stderr)
            time.sleep(0.2)


if __name__ == "__main__":
    main(*sys.argv[1:])
