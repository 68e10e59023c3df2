//! Reads from a crate's source all that decides its bytes in one version.
//!
//! That is each type that serde codes, a checksum of each function that lays bytes out by hand, and
//! the constants and aliases that those name. Private types and new ones need no listing.

use std::collections::BTreeSet;

use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, Fields, GenericArgument, Item, PathArguments, Type};

const BY_HAND: [&str; 3] = ["_le_bytes", "_be_bytes", "postcard::"];
/// They say how a field is held in memory.
const SAME_BYTES: [&str; 2] = ["#[serde(borrow)]", "#[serde(serialize_with=\"serialize_shared\")]"];
const HASHING: [&str; 2] = ["wrapping_mul", "mix("];

#[derive(Default)]
pub struct Outline {
    version: u16,
    /// Processes must agree on the crate's hashes, such as a block's shard.
    pub has_shared_hashes: bool,
    /// Each with the source that it stands for.
    lines: Vec<(String, String)>,
    /// Constants and aliases, by name.
    definitions: Vec<(String, String)>,
}

impl Outline {
    pub fn new(version: u16) -> Self {
        Self { version, ..Self::default() }
    }

    pub fn add(&mut self, source: &str) {
        self.visit_file(&syn::parse_file(source).unwrap());
    }

    pub fn lines(mut self) -> BTreeSet<String> {
        let mut all = BTreeSet::new();
        while let Some((line, source)) = self.lines.pop() {
            let words = Vec::from_iter(source.split(|it| !is_in_word(it)));
            let named = self.definitions.extract_if(.., |(name, _)| words.contains(&name.as_str()));
            self.lines.extend(named.map(|(_, line)| (line.clone(), line)));
            all.insert(line);
        }
        all
    }

    fn push(&mut self, line: String) {
        self.lines.push((line.clone(), line));
    }

    fn push_code(&mut self, name: &syn::Ident, body: &syn::Block) {
        let body = text(body);
        let mut signs = BY_HAND.iter().chain(HASHING.iter().filter(|_| self.has_shared_hashes));
        if name == "serialize" || name == "deserialize" || signs.any(|it| body.contains(it)) {
            let sum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, body.as_bytes());
            self.lines.push((format!("code {name} {sum:08x}"), body));
        }
    }

    /// Whether its comment says "Since version N" of a later one.
    fn is_later(&self, attributes: &[Attribute]) -> bool {
        let comment = attributes_named("doc", attributes);
        let digits =
            comment.split_once("Since version ").map(|it| it.1.split(|it| !is_in_word(it)));
        digits.is_some_and(|mut it| it.next().unwrap().parse::<u16>().unwrap() > self.version)
    }

    fn fields(&self, fields: &Fields) -> String {
        let shown = Vec::from_iter(fields.iter().filter_map(|field| {
            let (since, kind) = as_since(&field.ty).unwrap_or((0, text(&field.ty)));
            let shared = kind.strip_prefix("Arc<").and_then(|it| it.strip_suffix('>'));
            let kind = shared.unwrap_or(&kind);
            let name = field.ident.as_ref().map_or(String::new(), |it| format!("{it}: "));
            let serde = attributes_named("serde", &field.attrs);
            let serde = SAME_BYTES.iter().fold(serde, |rest, it| rest.replace(it, ""));
            let is_laid_apart = serde == "#[serde(skip)]" && self.is_later(&field.attrs);
            (since <= self.version && !is_laid_apart).then(|| format!("{serde}{name}{kind}"))
        }));
        if shown.is_empty() { String::new() } else { format!("({})", shown.join(", ")) }
    }
}

impl Visit<'_> for Outline {
    fn visit_item(&mut self, item: &Item) {
        let is_coded = |attributes| attributes_named("derive", attributes).contains("erialize");
        let serde = |attributes| attributes_named("serde", attributes);
        match item {
            Item::Mod(it) if attributes_named("cfg", &it.attrs) == "#[cfg(test)]" => return,
            Item::Struct(it) if is_coded(&it.attrs) => {
                self.push(format!(
                    "struct {}{}{}",
                    it.ident,
                    serde(&it.attrs),
                    self.fields(&it.fields)
                ));
            }
            Item::Enum(it) if is_coded(&it.attrs) => {
                let known =
                    it.variants.iter().enumerate().filter(|(_, it)| !self.is_later(&it.attrs));
                let variants = String::from_iter(known.map(|(number, it)| {
                    format!(
                        " | {number} {}{}{}",
                        it.ident,
                        serde(&it.attrs),
                        self.fields(&it.fields)
                    )
                }));
                self.push(format!("enum {}{}{variants}", it.ident, serde(&it.attrs)));
            }
            Item::Macro(it) if it.mac.path.is_ident("id") => {
                self.push(format!("id {}", text(&it.mac.tokens).rsplit(']').next().unwrap()));
            }
            Item::Const(it) if it.ident != "_" => {
                let (name, line) =
                    (it.ident.to_string(), format!("const {} = {}", it.ident, text(&it.expr)));
                // A byte in hex is a frame's tag.
                match name.contains("FORMAT") || text(&it.ty) == "u8" && line.contains("0x") {
                    true => self.push(line),
                    false => self.definitions.push((name, line)),
                }
            }
            Item::Type(it) => {
                self.definitions
                    .push((it.ident.to_string(), format!("type {} = {}", it.ident, text(&it.ty))));
            }
            Item::Fn(it) => self.push_code(&it.sig.ident, &it.block),
            _ => {}
        }
        visit::visit_item(self, item);
    }

    fn visit_impl_item_fn(&mut self, it: &syn::ImplItemFn) {
        self.push_code(&it.sig.ident, &it.block);
        visit::visit_impl_item_fn(self, it);
    }
}

/// The two arguments of a `Since`.
fn as_since(kind: &Type) -> Option<(u16, String)> {
    let Type::Path(kind) = kind else { return None };
    let last = kind.path.segments.last().filter(|it| it.ident == "Since")?;
    let PathArguments::AngleBracketed(within) = &last.arguments else { return None };
    let GenericArgument::Const(version) = &within.args[0] else { return None };
    Some((text(version).parse().ok()?, text(&within.args[1])))
}

fn attributes_named(name: &str, attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident(name)).map(text).collect()
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// With spaces only between words.
fn text(tokens: &impl ToTokens) -> String {
    let mut text = String::new();
    for part in tokens.to_token_stream().to_string().split_whitespace() {
        let is_apart = text.ends_with(is_in_word) && part.starts_with(is_in_word);
        text.extend([if is_apart { " " } else { "" }, part]);
    }
    text
}

#[test]
fn only_marked_additions_leave_a_version_as_it_was() {
    const SOURCE: &str = "const N: usize = 4;
        #[derive(Serialize)] struct Entry { term: u64, home: [u32; N] }
        #[derive(Deserialize)] enum Message { Ping, Tell(Entry) }
        fn slot(mark: u64) -> Vec<u8> { mark.to_le_bytes().into() }";
    let lines = |source: &str, version| {
        let mut outline = Outline::new(version);
        outline.add(source);
        outline.lines()
    };
    let changes =
        |old, new| [5, 6].map(|it| lines(&SOURCE.replace(old, new), it) != lines(SOURCE, it));
    assert_eq!(changes("term:", "/** A comment. */ pub term:"), [false, false]);
    assert_eq!(changes("home:", "size: Since<6, u64>, home:"), [false, true]);
    assert_eq!(changes("(Entry)", "(Entry), /** Since version 6. */ Ask"), [false, true]);
    let breaking = [
        ("home:", "size: u64, home:"),
        ("(Entry)", "(Entry), Ask"),
        ("Ping,", "Ping, /** Since version 6. */ Ask,"),
        ("term: u64", "term: i64"),
        ("= 4", "= 5"),
        ("to_le", "to_be"),
    ];
    breaking.into_iter().for_each(|(old, new)| assert_eq!(changes(old, new), [true; 2], "{new}"));
}
