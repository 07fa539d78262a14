# What each lane of .ci/run waits for. Lanes that wait for nothing more run side by side.

tools tests release clippy:
released planted_build: tests
lint: tools
rust: tests tools

# Clusters run on real timers. So none starts before the last compiler has ended, and they take turns.
COMPILED := tools tests release clippy released planted_build
rust_clusters python aged_python typescript interfaces anvil: $(COMPILED)
aged_rust planted: rust_clusters
rolling: aged_rust
checker: typescript
drills large_accounts: python aged_python

LANES := $(COMPILED) lint rust rust_clusters python aged_python typescript interfaces aged_rust \
  rolling planted checker drills large_accounts anvil
.DEFAULT_GOAL := all
.PHONY: all $(LANES)
all: $(LANES)
$(LANES):
	@.ci/run --lane $@
