//! glam's vectors, each as a struct with its name and its fields.

use crate::{Codec, DecodeError, Field, Reader, Type, Typed};

macro_rules! vectors {
    ($make:ident $fields:tt: $($name:ident of $part:ty),+) => {
        $(vectors!(@one $name $make $fields $part);)+
    };
    (@one $name:ident $make:ident ($($field:ident),+) $part:ty) => {
        impl Typed for glam::$name {
            fn ty() -> Type {
                Type::structure(stringify!($name), vec![$(Field::new(stringify!($field), <$part>::ty())),+])
            }
        }

        impl Codec for glam::$name {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$field.encode(out);)+
            }

            #[inline]
            fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                $(let $field = <$part>::decode(reader)?;)+
                Ok(Self::$make($($field),+))
            }

            fn is_exact() -> bool {
                <$part>::is_exact()
            }
        }
    };
}

vectors!(new(x, y): Vec2 of f32, DVec2 of f64, IVec2 of i32, UVec2 of u32);
vectors!(new(x, y): I8Vec2 of i8, U8Vec2 of u8, I16Vec2 of i16, U16Vec2 of u16, I64Vec2 of i64, U64Vec2 of u64);
vectors!(new(x, y, z): Vec3 of f32, Vec3A of f32, DVec3 of f64, IVec3 of i32, UVec3 of u32);
vectors!(new(x, y, z): I8Vec3 of i8, U8Vec3 of u8, I16Vec3 of i16, U16Vec3 of u16, I64Vec3 of i64, U64Vec3 of u64);
vectors!(new(x, y, z, w): Vec4 of f32, DVec4 of f64, IVec4 of i32, UVec4 of u32);
vectors!(new(x, y, z, w): I8Vec4 of i8, U8Vec4 of u8, I16Vec4 of i16, U16Vec4 of u16, I64Vec4 of i64, U64Vec4 of u64);
vectors!(from_xyzw(x, y, z, w): Quat of f32, DQuat of f64);
