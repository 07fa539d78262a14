//! Each fault does exactly what it says, on a paused clock.

mod network;
mod relays;

use tidewater_faults::{Conditions, Hooks, Switch};

fn switched(conditions: Conditions) -> (Switch, Hooks) {
    let switch = Switch::new(conditions);
    let deployment = wire::Deployment { drill: true, ..fixtures::deployment(1) };
    let hooks = switch.hooks(&deployment).unwrap();
    (switch, hooks)
}

#[test]
fn a_deployment_that_is_not_for_drills_has_no_hooks() {
    let deployment = wire::Deployment { drill: false, ..fixtures::deployment(1) };
    let refused = Switch::new(Conditions::default()).hooks(&deployment).err().unwrap();
    assert_eq!(refused.kind(), std::io::ErrorKind::PermissionDenied);
}
