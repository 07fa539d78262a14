# Baselines

| Tag | Commit | What first worked there | Timed with |
| --- | --- | --- | --- |
| `first-end-to-end` | `876888f8284324c05db280e2f2e1c8c2121090b3` | Full-size traffic, with a clean audit | `tidewater load` |
| `first-drill` | `42fdef3c92305d0a9dae33639917126e264b0704` | Scenario files, and so the headline | `tidewater drill cascade.toml` |

Each side of a comparison uses its own load generator. The one at `first-end-to-end` could time a credit too early
under overload (`load-generator.md`), which flatters that side.
