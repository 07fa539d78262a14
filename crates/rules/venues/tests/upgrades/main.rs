//! A venue's state comes whole through each conversion.

// The live venue's test desk, under the name that it has there.
extern crate venue as tidewater_venue;

mod caps;
mod conversion;
#[allow(dead_code)]
#[path = "../../../venue/tests/venue/desk.rs"]
mod desk;
mod founding;
mod mixed;
mod orders;
#[path = "../../../venue/tests/venue/shadow.rs"]
mod shadow;
#[path = "../../../venue/tests/venue/orders/traffic.rs"]
mod traffic;
#[allow(dead_code)]
#[path = "../../../venue/tests/venue/usual.rs"]
mod usual;
