//! [`Sampler`]: a deserializer that supplies whatever a type requests, and records its layout.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};
use serde::{Deserialize, Serialize};
use zimra_protocol::codec;

/// One value of a type.
pub(crate) struct Sample<T> {
    pub(crate) value: T,
    pub(crate) encoding: Vec<u8>,
    /// Whether the samples so far have had every variant of the type's enums.
    pub(crate) is_last: bool,
}

/// The line of the innermost variant or type that is being sampled.
#[derive(Default)]
struct Line {
    layout: String,
    /// It has the first variant of each nested enum, whichever variant the sample has.
    bytes: Vec<u8>,
    has_unsampled_variant: bool,
}

#[derive(Default)]
struct EnumProgress {
    /// The number of variants that are sampled with all variants of their nested enums.
    sampled_count: usize,
    first_variant_bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Sampler {
    pub(crate) lines: BTreeSet<String>,
    /// By the full name of the type.
    enums: BTreeMap<&'static str, EnumProgress>,
    line: Line,
    encoding: Vec<u8>,
}

impl Sampler {
    /// Returns a value of `T`, which has a variant that no earlier sample had if there is one.
    pub(crate) fn build_sample<T: Deserialize<'static>>(
        &mut self,
        name: &str,
    ) -> Result<Sample<T>, Error> {
        let (value, line) = self.record_line(name, |sampler| T::deserialize(sampler))?;
        let encoding = std::mem::take(&mut self.encoding);
        Ok(Sample { value, encoding, is_last: !line.has_unsampled_variant })
    }

    fn record_line<T>(
        &mut self,
        name: &str,
        sample_value: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, Line), Error> {
        let outer_line = std::mem::take(&mut self.line);
        let value = sample_value(self)?;
        let line = std::mem::replace(&mut self.line, outer_line);
        let digits = String::from_iter(line.bytes.iter().map(|byte| format!("{byte:02x}")));
        self.lines.insert(format!("{name} {} {digits}", line.layout));
        Ok((value, line))
    }

    fn push_value(&mut self, layout: &str, value: &(impl Serialize + ?Sized)) {
        self.line.layout.push_str(layout);
        codec::encode_into(value, &mut self.line.bytes);
        codec::encode_into(value, &mut self.encoding);
    }

    /// Supplies `count` values, of which the first ones have `names`.
    fn sample_fields<V: Visitor<'static>>(
        &mut self,
        [opening, closing]: [char; 2],
        (count, names): (usize, &'static [&'static str]),
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.line.layout.push(opening);
        let value = visitor.visit_seq(Fields { sampler: self, index: 0, count, names })?;
        self.line.layout.push(closing);
        Ok(value)
    }
}

macro_rules! sample_primitives {
    ($($method:ident => $visit:ident($value:expr),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            let value = $value;
            self.push_value(std::any::type_name_of_val(&value).trim_start_matches('&'), &value);
            visitor.$visit(value)
        }
    )*};
}

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    sample_primitives! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(8_u8),
        deserialize_u16 => visit_u16(16_u16),
        // It may be the number of rows in the bytes that follow, which are empty.
        deserialize_u32 => visit_u32(0_u32),
        deserialize_u64 => visit_u64(640_u64),
        deserialize_u128 => visit_u128(1280_u128),
        deserialize_i8 => visit_i8(-8_i8),
        deserialize_i16 => visit_i16(-16_i16),
        deserialize_i32 => visit_i32(-32_i32),
        deserialize_i64 => visit_i64(-640_i64),
        deserialize_f32 => visit_f32(0.5_f32),
        deserialize_f64 => visit_f64(0.5_f64),
        deserialize_char => visit_char('a'),
        deserialize_str => visit_borrowed_str("a"),
        deserialize_string => visit_borrowed_str("a"),
    }

    serde::forward_to_deserialize_any!(<V: Visitor<'static>> identifier ignored_any);

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("the encoding is not self-describing"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    /// Supplies no bytes, which types that parse theirs accept, or the zeros of a `ByteArray`.
    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let array_length = type_name::<V::Value>().split_once("::ByteArray<");
        let length = array_length.and_then(|(_, it)| it.trim_end_matches('>').parse().ok());
        let bytes = &[0_u8; 64][..length.unwrap_or(0)];
        self.push_value("bytes", bytes);
        visitor.visit_borrowed_bytes(bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_value("", &Some(()));
        visitor.visit_some(&mut *self).inspect(|_| self.line.layout.push('?'))
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_value("()", &());
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_value("", &1_usize);
        self.sample_fields(['[', ']'], (1, &[]), visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_value("[(", &1_usize);
        let entry = Fields { sampler: self, index: 0, count: 2, names: &[] };
        visitor.visit_map(entry).inspect(|_| self.line.layout.push_str(")]"))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let start = self.line.layout.len();
        let value = self.sample_fields(['(', ')'], (length, &[]), visitor)?;
        if type_name::<V::Value>().starts_with("[u8;") {
            self.line.layout.replace_range(start.., type_name::<V::Value>());
        }
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sample_fields(['{', '}'], (names.len(), names), visitor)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let sampled_count = self.enums.entry(type_name::<V::Value>()).or_default().sampled_count;
        let index = sampled_count % variants.len();
        let (value, line) =
            self.record_line(&format!("{name}::{}", variants[index]), |sampler| {
                sampler.push_value("", &index);
                visitor.visit_enum(Variant { sampler, index: index as u32 })
            })?;
        let progress = self.enums.entry(type_name::<V::Value>()).or_default();
        if index == 0 {
            progress.first_variant_bytes = line.bytes;
        }
        if sampled_count < variants.len() && !line.has_unsampled_variant {
            progress.sampled_count += 1;
        }
        self.line.layout.push_str(name);
        self.line.bytes.extend(&progress.first_variant_bytes);
        self.line.has_unsampled_variant |= progress.sampled_count < variants.len();
        Ok(value)
    }
}

/// The fields of a struct or tuple, the element of a list, or the key and value of a map.
struct Fields<'a> {
    sampler: &'a mut Sampler,
    index: usize,
    count: usize,
    names: &'static [&'static str],
}

impl de::SeqAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.index == self.count {
            return Ok(None);
        }
        let layout = &mut self.sampler.line.layout;
        layout.extend((self.index > 0).then_some(", "));
        layout.extend(self.names.get(self.index).map(|name| format!("{name}: ")));
        self.index += 1;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl de::MapAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next_key_seed(seed)?.ok_or_else(|| de::Error::custom("the value has no key"))
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    index: u32,
}

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        <()>::deserialize(self.sampler)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.deserialize_struct("", names, visitor)
    }
}
