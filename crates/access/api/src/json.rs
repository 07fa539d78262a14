//! Reads JSON as strictly as the schema describes it.
//!
//! Left to itself, serde also takes a list for an object, and a number for a variant's name, so
//! `"type": 0` would place an order. So what was read is written again, and must have the same shape.

use std::mem::discriminant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json_borrow::Value;
use wire::Refusal;

use crate::problem::malformed;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Reads JSON text, and says where in it any mistake is.
pub fn parse<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Refusal> {
    parse_with(text, false)
}

/// The same, and also refuses a field that `T` would pass over.
pub fn parse_exactly<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Refusal> {
    parse_with(text, true)
}

fn parse_with<T: DeserializeOwned + Serialize>(text: &[u8], is_exact: bool) -> Result<T, Refusal> {
    let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
    let given: Value = serde_json::from_slice(text).map_err(malformed)?;
    let reader = &mut serde_json::Deserializer::from_slice(text);
    let value: T = serde_path_to_error::deserialize(reader).map_err(malformed)?;
    let written = serde_json::to_vec(&value).map_err(malformed)?;
    match misfit(&given, &serde_json::from_slice(&written).map_err(malformed)?, is_exact) {
        Some(misfit) => Err(malformed(format_args!("${misfit}"))),
        None => Ok(value),
    }
}

/// The path of the first part of `given` that does not fit `written`, and how.
fn misfit(given: &Value, written: &Value, is_exact: bool) -> Option<String> {
    match (given, written) {
        (Value::Object(given), Value::Object(written)) => given.iter().find_map(|(name, given)| {
            let found = match written.get(name) {
                Some(written) => misfit(given, written, is_exact),
                None => is_exact.then(|| " is not a known field".to_owned()),
            };
            found.map(|path| format!(".{name}{path}"))
        }),
        (Value::Array(given), Value::Array(written)) => {
            let mut items = given.iter().zip(written).enumerate();
            items.find_map(|(index, (given, written))| {
                misfit(given, written, is_exact).map(|path| format!("[{index}]{path}"))
            })
        }
        _ => (discriminant(given) != discriminant(written))
            .then(|| " has the wrong JSON type".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use wire::Action;

    use super::*;

    #[test]
    fn spellings_that_the_schema_does_not_have_are_refused_by_their_path() {
        let trade =
            |instruction| format!(r#"{{"type": "trade", "instructions": [{instruction}]}}"#);
        assert!(parse::<Action>(trade(r#"{"type": "cancel_all"}"#).as_bytes()).is_ok());
        for (instruction, cause) in [
            (r#"{"type": 3}"#, "$.instructions[0].type has the wrong JSON type"),
            (r#"["cancel_all", null]"#, "$.instructions[0] has the wrong JSON type"),
            (r#"{"type": "cancel_all", "market": 1, "market": 2}"#, "duplicate field `market`"),
        ] {
            let refusal = parse::<Action>(trade(instruction).as_bytes()).unwrap_err();
            assert!(refusal.to_string().contains(cause), "{refusal}");
        }
    }
}
