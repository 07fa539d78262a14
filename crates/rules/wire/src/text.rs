//! Values that are strings in JSON, in TOML and on the command line.

/// Text that does not spell the value that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {expected}")]
pub struct ParseError {
    text: String,
    expected: &'static str,
}

impl ParseError {
    pub fn new(text: &str, expected: &'static str) -> Self {
        Self { text: text.chars().take(80).collect(), expected }
    }
}

/// Derives `Debug`, serde and a schema from a type's `Display` and `FromStr`.
macro_rules! written_as_text {
    ($name:ident, $pattern:expr, $description:expr) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(from)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }

        impl utoipa::ToSchema for $name {}

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                utoipa::openapi::ObjectBuilder::new()
                    .schema_type(utoipa::openapi::Type::String)
                    .pattern(Some($pattern))
                    .description(Some($description.trim()))
                    .into()
            }
        }
    };
}

/// Defines a fixed number of bytes that is written as hex. With `own_parser`, the caller implements
/// `FromStr`.
macro_rules! hex_bytes {
    ($(#[doc = $doc:literal])+ $name:ident, $bytes:literal, $digits:literal) => {
        hex_bytes!($(#[doc = $doc])+ $name, $bytes, $digits, own_parser);

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text)
                    .map(Self)
                    .map_err(|_| $crate::ParseError::new(text, concat!($digits, " hex digits")))
            }
        }
    };
    ($(#[doc = $doc:literal])+ $name:ident, $bytes:literal, $digits:literal, own_parser) => {
        $(#[doc = $doc])+
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $bytes]);

        /// The order of the bytes. The first eight nearly always decide it, without a call.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let prefix = |it: &Self| it.0.first_chunk().copied().map(u64::from_be_bytes);
                prefix(self).cmp(&prefix(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        $crate::text::written_as_text!(
            $name,
            concat!("^[0-9a-fA-F]{", $digits, "}$"),
            concat!($($doc),+)
        );
    };
}

pub(crate) use {hex_bytes, written_as_text};
