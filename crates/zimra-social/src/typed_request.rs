//! Pairs each request type with the type of its result, so that callers match on no reply enum.

/// One variant of the enum `Request`, which is answered by one variant of the enum `Reply`.
pub trait TypedRequest<Request, Reply>: Into<Request> {
    /// The content of the reply.
    type Output;

    /// Returns the content of `reply`, or `None` if `reply` answers another type of request.
    fn extract_output(reply: Reply) -> Option<Self::Output>;
}

/// Defines a module's request enum and reply enum, and implements [`TypedRequest`].
///
/// `define_requests! { Messaging: Command -> Outcome { MarkRead -> u64, } }` defines
/// `Command::MarkRead(MarkRead)` and `Outcome::MarkRead(u64)`. The root of the calling crate must
/// have enums of the same names, which wrap the module's in the variant `Messaging`.
#[macro_export]
#[expect(clippy::crate_in_macro_def, reason = "the outer enums belong to the calling crate")]
macro_rules! define_requests {
    ($module:ident: $request:ident -> $reply:ident { $($name:ident -> $output:ty,)* }) => {
        /// A request to this module.
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
        pub enum $request {
            $(#[doc = concat!("See [`", stringify!($name), "`].")] $name($name),)*
        }

        /// The result of a request to this module.
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
        pub enum $reply {
            $(#[doc = concat!("The result of [`", stringify!($name), "`].")] $name($output),)*
        }

        $(
            impl From<$name> for crate::$request {
                fn from(request: $name) -> Self {
                    Self::$module($request::$name(request))
                }
            }

            impl $crate::TypedRequest<crate::$request, crate::$reply> for $name {
                type Output = $output;

                fn extract_output(reply: crate::$reply) -> Option<$output> {
                    match reply {
                        crate::$reply::$module($reply::$name(output)) => Some(output),
                        _ => None,
                    }
                }
            }
        )*
    };
}
