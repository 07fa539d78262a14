//! Binary layouts, read from Rust declarations. They can make up a value of any type in them.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use syn::{Expr, GenericArgument, Item, Lit, PathArguments, Type};

use crate::*;

pub struct Layouts(pub BTreeMap<String, Layout>);

#[derive(Debug, PartialEq)]
pub enum Layout {
    Struct(Fields),
    Enum(Vec<Variant>),
}

#[derive(Debug, PartialEq)]
pub struct Variant {
    number: u8,
    pub name: String,
    fields: Fields,
}

/// Each encoded field's name, if it has one, and its type.
type Fields = Vec<(Option<String>, Shape)>;

#[derive(Debug, PartialEq)]
pub enum Shape {
    Named(String),
    Option(Box<Shape>),
    List(Box<Shape>),
    /// One for each of a ledger's keys.
    Array(Box<Shape>),
    Tuple(Vec<Shape>),
}

impl Layouts {
    pub fn parse(source: &str) -> Self {
        let source = format!("{source} enum Outcome {{ Err(Refusal), Ok(Done) }}");
        let layout = |item| match item {
            Item::Struct(it) => Some((it.ident.to_string(), Layout::Struct(fields(&it.fields)))),
            Item::Enum(it) => Some((it.ident.to_string(), Layout::Enum(variants(&it)))),
            _ => None,
        };
        Self(syn::parse_file(&source).unwrap().items.into_iter().filter_map(layout).collect())
    }

    /// The encoding of a random value of the type with this `name`.
    pub fn example(&self, name: &str, random: &mut ChaCha8Rng) -> Vec<u8> {
        let mut bytes = vec![];
        self.write(&Shape::Named(name.into()), random, &mut bytes);
        bytes
    }

    fn write(&self, shape: &Shape, random: &mut ChaCha8Rng, out: &mut Vec<u8>) {
        let parts = match shape {
            Shape::Option(inner) => {
                let count: u8 = random.random_range(0..=1);
                out.push(count);
                vec![&**inner; count.into()]
            }
            Shape::List(inner) => {
                let count: u32 = random.random_range(0..=2);
                append(&count, out);
                vec![&**inner; count as usize]
            }
            Shape::Array(inner) => vec![&**inner; KEYS],
            Shape::Tuple(parts) => parts.iter().collect(),
            Shape::Named(name) => match (leaf(name), self.0.get(name)) {
                (Some(bytes), _) => return out.extend(bytes),
                (_, Some(Layout::Struct(fields))) => shapes(fields),
                (_, Some(Layout::Enum(variants))) => {
                    let variant = &variants[random.random_range(0..variants.len())];
                    out.push(variant.number);
                    shapes(&variant.fields)
                }
                _ => panic!("`{name}` has no plain declaration; give it an example in `leaf`"),
            },
        };
        parts.into_iter().for_each(|part| self.write(part, random, out));
    }

    /// The fields of these types that `source` marks `#[borsh(skip)]`.
    pub fn skipped_in(&self, source: &str) -> Vec<String> {
        let has = |name: &syn::Ident| self.0.contains_key(&name.to_string());
        let fields = |item| match item {
            Item::Struct(it) if has(&it.ident) => Vec::from_iter(it.fields),
            Item::Enum(it) if has(&it.ident) => {
                it.variants.into_iter().flat_map(|it| it.fields).collect()
            }
            _ => vec![],
        };
        let all = syn::parse_file(source).unwrap().items.into_iter().flat_map(fields);
        all.filter(is_skipped).filter_map(|it| Some(it.ident?.to_string())).collect()
    }
}

fn is_skipped(field: &syn::Field) -> bool {
    let mut options = field.attrs.iter().filter(|it| it.path().is_ident("borsh"));
    options.any(|it| it.parse_args::<syn::Ident>().is_ok_and(|it| it == "skip"))
}

fn shapes(fields: &Fields) -> Vec<&Shape> {
    fields.iter().map(|(_, shape)| shape).collect()
}

fn variants(declared: &syn::ItemEnum) -> Vec<Variant> {
    let mut next = 0;
    let variant = |it: &syn::Variant| {
        let number = match &it.discriminant {
            Some((_, Expr::Lit(syn::ExprLit { lit: Lit::Int(number), .. }))) => {
                number.base10_parse().unwrap()
            }
            _ => next,
        };
        next = number + 1;
        Variant { number, name: it.ident.to_string(), fields: fields(&it.fields) }
    };
    declared.variants.iter().map(variant).collect()
}

fn fields(declared: &syn::Fields) -> Fields {
    let encoded = declared.iter().filter(|it| !is_skipped(it));
    encoded.map(|it| (it.ident.as_ref().map(ToString::to_string), shape(&it.ty))).collect()
}

fn shape(declared: &Type) -> Shape {
    let last = match declared {
        Type::Path(it) => it.path.segments.last().unwrap(),
        Type::Array(it) => return Shape::Array(shape(&it.elem).into()),
        Type::Tuple(it) => return Shape::Tuple(it.elems.iter().map(shape).collect()),
        _ => return Shape::Named("a reference".into()),
    };
    let name = last.ident.to_string();
    let PathArguments::AngleBracketed(given) = &last.arguments else { return Shape::Named(name) };
    match (&*name, &given.args[0]) {
        ("Box" | "Arc", GenericArgument::Type(inner)) => shape(inner),
        ("Option", GenericArgument::Type(inner)) => Shape::Option(shape(inner).into()),
        ("Vec", GenericArgument::Type(inner)) => Shape::List(shape(inner).into()),
        _ => Shape::Named(name),
    }
}

/// One encoded value of a type that is built in, made by a macro, or encoded by hand.
fn leaf(name: &str) -> Option<Vec<u8>> {
    let zeros = match name {
        "bool" | "u8" | "ReplicaId" | "GroupId" => 1,
        "u16" | "AssetId" | "LedgerId" | "MarketId" => 2,
        "u32" | "OrderName" | "Bytes" | "String" => 4,
        "u64" | "i64" | "Amount" | "Price" | "Rate" | "Size" => 8,
        "OrderId" | "PayoutId" | "SeizureId" | "TradeId" | "DigestPrefix" | "OrderSecret" => 8,
        "u128" | "i128" | "Usd" | "ClientOrderId" | "DeploymentId" | "RequestId" => 16,
        "Hash" | "Key" => 32,
        "Signature" => 64,
        // An empty one of version 1. The published proof vectors pin this layout.
        "Checkpoint" => 66,
        "Version" => return Some(encode(&Version::V3)),
        _ => return None,
    };
    Some(vec![0; zeros])
}
