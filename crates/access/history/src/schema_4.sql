-- What format 4 adds to schema.sql.

-- The catalog of sealed segments.
CREATE TABLE segments (number BLOB PRIMARY KEY, sealed_segment BLOB NOT NULL) WITHOUT ROWID;

-- Where the lists of liens started when `about` was last saved, for 32 liens in a row.
CREATE TABLE lien_heads (liens BLOB PRIMARY KEY, sealed_heads BLOB NOT NULL) WITHOUT ROWID;

PRAGMA user_version = 4;
