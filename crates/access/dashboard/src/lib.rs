//! The operator's dashboard: a static page that reads the public JSON API and nothing else.
//!
//! Every file is compiled in, and the content security policy lets the page reach only the gateway
//! that served it.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's route, media type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/dashboard/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/dashboard/api.js", SCRIPT, include_str!("../assets/api.js")),
    ("/dashboard/morph.js", SCRIPT, include_str!("../assets/morph.js")),
    ("/dashboard/panel.js", SCRIPT, include_str!("../assets/panel.js")),
    ("/dashboard/parts.js", SCRIPT, include_str!("../assets/parts.js")),
    ("/dashboard/cluster.js", SCRIPT, include_str!("../assets/cluster.js")),
    ("/dashboard/risk.js", SCRIPT, include_str!("../assets/risk.js")),
    ("/dashboard/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/dashboard/account.js", SCRIPT, include_str!("../assets/account.js")),
    ("/dashboard/history.js", SCRIPT, include_str!("../assets/history.js")),
    ("/dashboard/treasury.js", SCRIPT, include_str!("../assets/treasury.js")),
    ("/dashboard/events.js", SCRIPT, include_str!("../assets/events.js")),
];

/// The dashboard's routes: `/`, and its files under `/dashboard/`.
pub fn router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
