# CCXT refused a key file with a byte-order mark

**How it showed:** A key file saved by Notepad worked everywhere but in CCXT.

**Cause:** `privateKey` is the file's text, so it did not pass through `SecretKey.read`, which drops the mark.

**Fix:** The mark is dropped there too, and any other text gets a message that says what is expected.

**Test:** `test_a_key_is_read_as_an_editor_saves_it`.
