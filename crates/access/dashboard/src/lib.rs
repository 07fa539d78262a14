//! The operator's dashboard and the trading page: static pages that use only the public API.
//!
//! Every file is compiled in, and the content security policy lets a page reach only the gateway
//! that served it. `npm run page` in `typescript/` builds the files in `trade/`.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::Redirect;
use axum::routing::get;

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const HTML: &str = "text/html; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";
/// A gateway that serves the page's code gains nothing by lying to it.
const TRADE_CONFIG: &str = r#"{"gateways": [".."], "trustsGateway": true}"#;

/// Each file's route, media type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("../assets/index.html")),
    ("/dashboard/style.css", STYLE, include_str!("../assets/style.css")),
    ("/dashboard/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/dashboard/api.js", SCRIPT, include_str!("../assets/api.js")),
    ("/dashboard/morph.js", SCRIPT, include_str!("../assets/morph.js")),
    ("/dashboard/panel.js", SCRIPT, include_str!("../assets/panel.js")),
    ("/dashboard/parts.js", SCRIPT, include_str!("../assets/parts.js")),
    ("/dashboard/cluster.js", SCRIPT, include_str!("../assets/cluster.js")),
    ("/dashboard/backing.js", SCRIPT, include_str!("../assets/backing.js")),
    ("/dashboard/risk.js", SCRIPT, include_str!("../assets/risk.js")),
    ("/dashboard/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/dashboard/account.js", SCRIPT, include_str!("../assets/account.js")),
    ("/dashboard/history.js", SCRIPT, include_str!("../assets/history.js")),
    ("/dashboard/treasury.js", SCRIPT, include_str!("../assets/treasury.js")),
    ("/dashboard/events.js", SCRIPT, include_str!("../assets/events.js")),
    ("/trade/", HTML, include_str!("../trade/index.html")),
    ("/trade/style.css", STYLE, include_str!("../trade/style.css")),
    ("/trade/main.js", SCRIPT, include_str!("../trade/main.js")),
    ("/trade/licenses.txt", "text/plain; charset=utf-8", include_str!("../trade/licenses.txt")),
    ("/trade/config.json", "application/json", TRADE_CONFIG),
];

/// The dashboard at `/`, with its files under `/dashboard/`, and the trading page at `/trade/`.
pub fn router() -> Router {
    let router = Router::new().route("/trade", get(async || Redirect::permanent("trade/")));
    FILES.iter().fold(router, |router, &(path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
