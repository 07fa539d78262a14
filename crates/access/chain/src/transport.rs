//! Sends one call to a node, and sorts what comes back: a result, a contract's failure, or no answer.
//!
//! A node that is busy, or whose backend lacks a block for now, is asked again after a wait.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Uri;

use crate::{Error, Result};

/// Several times the largest block that Ethereum's gas limit allows, as JSON.
const ANSWER_BYTES_MAX: u64 = 128 << 20;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
/// The waits double, and add up to about six seconds. Providers count calls by the second.
const FIRST_WAIT: Duration = Duration::from_millis(50);
const REPEATS_MAX: u32 = 7;

// Nodes share no codes for these, and each has its own words.
const BUSY: [&str; 5] =
    ["too many requests", "rate limit", "request rate", "request limit", "per second"];
const NO_SUCH_BLOCK: [&str; 4] =
    ["header not found", "header for hash not found", "block not found", "unknown block"];
/// Each way in which the EVM ends a call without a result.
const HALTED: [&str; 13] = [
    "revert",
    "evm error",
    "vm execution error",
    "opcode",
    "bad instruction",
    "out of gas",
    "invalid jump",
    "bad jump",
    "stack underflow",
    "stack overflow",
    "stack limit",
    "write protection",
    "return data out of bounds",
];

pub trait Transport: Send + Sync {
    /// Takes a JSON-RPC request, and gives its response.
    fn exchange(&self, request: &Value) -> Result<Value>;

    /// Lets time pass before a request is repeated.
    fn wait(&self, time: Duration) {
        std::thread::sleep(time);
    }
}

pub(crate) struct Http(pub Agent, pub Uri);

impl Transport for Http {
    fn exchange(&self, request: &Value) -> Result<Value> {
        let post = self.0.post(&self.1).content_type("application/json");
        let post = post.config().timeout_global(Some(ANSWER_TIME_MAX)).http_status_as_error(false);
        let unreachable = |error: ureq::Error| Error::Unreachable(error.to_string());
        let mut answer = post.build().send(request.to_string()).map_err(unreachable)?;
        let status = answer.status();
        let body = match answer.body_mut().with_config().limit(ANSWER_BYTES_MAX).read_to_vec() {
            Err(ureq::Error::BodyExceedsLimit(_)) => {
                return Err(Error::BadAnswer("it is too large".into()));
            }
            body => body.map_err(unreachable)?,
        };
        if matches!(status.as_u16(), 429 | 502..=504) {
            return Err(Error::Busy(format!("it answered {status}")));
        }
        serde_json::from_slice(&body)
            .map_err(|_| Error::Unreachable(format!("it answered {status} with no JSON")))
    }
}

pub(crate) fn has_any(text: &str, words: &[&str]) -> bool {
    let text = text.to_lowercase();
    words.iter().any(|it| text.contains(it))
}

pub(crate) fn parse<T: DeserializeOwned>(what: &str, value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|error| Error::BadAnswer(format!("{what}: {error}")))
}

pub(crate) fn ask<T: DeserializeOwned>(
    transport: &dyn Transport,
    method: &str,
    params: Value,
) -> Result<T> {
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
    for repeat in 0..REPEATS_MAX {
        match transport.exchange(&request).and_then(|it| sort(method, it)) {
            Err(Error::Busy(_) | Error::Lacks(_)) => transport.wait(FIRST_WAIT * (1 << repeat)),
            answer => return answer,
        }
    }
    sort(method, transport.exchange(&request)?)
}

fn sort<T: DeserializeOwned>(method: &str, mut response: Value) -> Result<T> {
    let error = &response["error"];
    if error.is_null() {
        return match response.get_mut("result").map(Value::take).unwrap_or_default() {
            Value::Null => parse(method, Value::Null)
                .map_err(|_| Error::Lacks(format!("it answered {method} with null"))),
            result => parse(method, result),
        };
    }
    let [message, data] = ["message", "data"].map(|it| {
        String::from_iter(error[it].as_str().unwrap_or_default().escape_debug().take(300))
    });
    // A revert's reason is the contract's to choose, so halts come first.
    let runs_code = ["eth_call", "eth_estimateGas"].contains(&method);
    let has_halted = error["code"] == 3 || has_any(&message, &HALTED) || has_any(&data, &HALTED);
    Err(if runs_code && has_halted {
        Error::Reverted(message)
    } else if error["code"] == 429 || has_any(&message, &BUSY) {
        Error::Busy(message)
    } else if has_any(&message, &NO_SUCH_BLOCK) {
        Error::Lacks(message)
    } else {
        Error::Refused { method: method.to_owned(), message }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_halt_counts_as_a_contracts_answer() {
        for (error, code) in [
            (json!({ "code": 3, "message": "execution reverted: rate limit" }), "reverted"),
            (json!({ "code": -32000, "message": "invalid opcode: INVALID" }), "reverted"),
            (json!({ "code": -32603, "message": "EVM error InvalidFEOpcode" }), "reverted"),
            (json!({ "code": -32015, "message": "failed", "data": "revert" }), "reverted"),
            (json!({ "code": -32000, "message": "out of gas" }), "reverted"),
            (json!({ "code": -32000, "message": "missing trie node" }), "node_refused"),
            (json!({ "code": -32000, "message": "execution aborted (timeout)" }), "node_refused"),
            (json!({ "code": -32005, "message": "Too Many Requests" }), "node_busy"),
            (json!({ "code": -32000, "message": "header not found" }), "node_behind"),
            (Value::Null, "node_behind"),
        ] {
            let answer = sort::<String>("eth_call", json!({ "error": error }));
            assert_eq!(answer.unwrap_err().code(), code, "{error}");
        }
    }
}
