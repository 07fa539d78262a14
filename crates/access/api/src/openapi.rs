//! Adds to the routes' own declarations what is true of them all.

use serde_json::{Value, json};
use utoipa::OpenApi;

use crate::feeds::{FeedMessage, FeedRequest};
use crate::problem::Problem;
use crate::relaying::ProofMessage;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tidewater",
        description = "Reading needs no key. Every change is a signed command: see docs/signing.md."
    ),
    components(schemas(Problem, FeedRequest, FeedMessage, ProofMessage, wire::Query))
)]
struct Document;

const FAILURES: [(&str, &str); 6] = [
    ("400", "The request is wrong"),
    ("403", "The Host or Origin is not this gateway's"),
    ("404", "There is no such thing"),
    ("429", "Overloaded: wait, and resend"),
    ("500", "The history is damaged"),
    ("503", "No answer in time: wait, and resend"),
];
const BODY_FAILURES: [(&str, &str); 2] =
    [("408", "The body came too slowly"), ("413", "The body is too large")];

pub fn complete(declared: utoipa::openapi::OpenApi) -> Value {
    let mut document = json!(Document::openapi().merge_from(declared));
    let paths = document["paths"].as_object_mut().into_iter().flat_map(|paths| paths.values_mut());
    for operation in paths.filter_map(Value::as_object_mut).flat_map(|path| path.values_mut()) {
        let summary = operation["summary"].clone();
        let responses = operation["responses"].as_object_mut().into_iter().flatten();
        for response in responses.filter_map(|(_, response)| response.as_object_mut()) {
            response.entry("description").or_insert_with(|| summary.clone());
        }
        let of_body = BODY_FAILURES.iter().filter(|_| operation.get("requestBody").is_some());
        for (status, description) in FAILURES.iter().chain(of_body).collect::<Vec<_>>() {
            let content =
                json!({"application/json": {"schema": {"$ref": "#/components/schemas/Problem"}}});
            operation["responses"][status] =
                json!({"description": description, "content": content});
        }
    }

    // A fault may have a refusal's code, as when a path names a ledger that has no id.
    let cause = &mut document["components"]["schemas"]["Cause"];
    *cause = json!({"anyOf": cause["oneOf"].take()});

    // Every refusal is written with its message, which its type does not show.
    let refusal = &mut document["components"]["schemas"]["Refusal"];
    refusal["required"] = json!(["code", "message"]);
    refusal["properties"] = json!({"message": {"type": "string"}});
    document
}
